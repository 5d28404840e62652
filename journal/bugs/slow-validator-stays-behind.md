# A validator that fell behind copied the whole state again and again

A model that ran `past-the-limits` on 75 hosts found it. After a power cut, a hub's validator on a host with half of its time stolen did not vote for 160 s. It copied the state three times, and was behind after each.

A node ran blocks until it was 16 behind, and only then asked for its siblings' logs. They kept a sixteenth of their state's size beyond the last checkpoint, which on a busy hub is about those 16 blocks. So it nearly always copied the state.
After that it copied the missing history, uploaded blocks that were long attested, and fetched each block's transactions, all while it tried to gain on the others.

Nodes now keep the log that a sibling lacks, and a node that is behind does only what brings it level. [staying-level](../staying-level.md) has the design and the figures.

`TestTheLogIsKeptForASiblingThatLacksItWithinABound`, `TestANodeThatIsCopyingIsSentNoTransactions` and the script `late.txt` show it.

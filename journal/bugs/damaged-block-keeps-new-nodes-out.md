# One damaged block kept every empty node from answering

An independent tester, a model, restored a ledger from data with one flipped bit, which so reached every node. The ledger worked, but a node with a new disk never answered again.

It must copy all the history first, and a peer failed a whole batch for one block. A batch now ends before such a block. If f + 1 peers say that the next is damaged, the node stores a
frame that fails its checksum, and reads that block as they do: from a sibling or the archive. An empty record would have passed for a block with no calls in an earlier release.

That had two faults of its own: it could [replace a sound block](hole-replaces-a-sound-block.md), and it [stopped at a rotation](damaged-rotation.md).
`TestAnEmptyNodeCopiesTheHistoryPastDamagedBlocks` shows the fix.

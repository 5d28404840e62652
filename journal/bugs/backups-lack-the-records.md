# The listed backups could not restore a ledger whose nodes had been replaced

An independent tester, a model, replaced three nodes of four, lost every machine, and had only what the manual says to back up. `ferry restore` told it to put back keys that
were there, and the new nodes waited for ever to be listed.

Nodes that were added later are only in `network.records/`, which the table of backups left out. The manual now has it, and both the manual and the command say how to get it
back: `ferry member fetch` from another member.

The command does not fetch the records by itself. A thief of the record key could have signed what a peer holds, so only a fingerprint makes it fit to name a ledger's own nodes.

The fix costs nothing.

`TestRestoreSaysHowToFindANodeThatWasAddedLater` follows the advice, and was seen to fail without it.

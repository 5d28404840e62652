# An empty node refused to start on the program that its ledger ran

An independent tester, a model, found it with real processes. A contract went from version 1 to 2, and the next build dropped version 1, as the manual
allows. A node that then lost its data exited: block 1 needs version 1. So did one with a backup from before the upgrade.

A node checked at once that it could run its next block, before it knew whether it would have to.

If all that it lacks are earlier versions than its own, and it has peers, it now starts, and copies the blocks that it cannot run. It still exits with
the same error once it is level, or is to vote, since the ledger then needs that version. So a wrong build is refused some seconds later than before.
`TestANodeCopiesTheBlocksOfAContractVersionThatItsProgramHasDropped` shows it.

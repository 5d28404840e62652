# A node that copied the state could serve its block with a former trust root

A model suspected a race between `ReadHistory` and the install of a copied state. Another read in a loop during 30 installs. Each time, the installed block came with the root from before a rotation
that the node had missed. The race detector found nothing, and no record was wrong. It was not run on real processes.

The root was read from the state and the block from the history, which an install changes first. An asker needs other nodes to agree, so it would try again. But a liar could have used that answer as its witness.

A node now serves no block beyond the one after its state's last, for which that state has the root. It costs nothing.

`TestABlockThatIsInstalledDuringAReadComesWithNoFormerRoot` was seen to fail without the fix.

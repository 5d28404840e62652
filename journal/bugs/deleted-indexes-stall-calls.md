# Three nodes with no index waited for the dead fourth

An independent tester, a model, deleted `index/` on three validators of four, with the fourth dead. Old reads failed, and a saved call stayed open.

The proofs went with the index, and the archive was used only once every sibling had answered. Proofs are now in [`pins/`](../pins.md), and all but f siblings are enough,
which is safe since the archive is no longer taken on trust. `TestThreeNodesWithNoPinsDoNotWaitForTheFourth` shows it.

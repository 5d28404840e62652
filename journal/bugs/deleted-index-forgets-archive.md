# Deleting the index made a node forget where its archive was

An independent tester, a model, deleted `index/` while changing `archive`. Nothing was copied, and with `archive` removed the node started.
The place was kept in the index, and is now in [`pins/`](../pins.md), synced at each start. `TestDeletingTheIndexLosesNoKeyProofOrPlace` shows it.

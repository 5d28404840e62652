# Deleting the index lost the keys of archived blocks

An independent tester, a model, gave a lone node a new identity and deleted `index/` in the same stop. No manifest opened any more.

The index had the only keys that did not need the former identity. They are now in [`pins/`](../pins.md), at the cost of a second small database.
`TestDeletingTheIndexLosesNoKeyProofOrPlace` shows it.

A review found two more faults there. A damaged index failed listings for good: it now names every block, and is made again at the next start
(`TestADamagedIndexHidesNoCallAndIsMadeAgain`). And Pebble trusted a manifest that a failed sync had left only in the kernel's cache: it is now written again first, which `TestAManifestThatOnlyTheCacheHasIsWrittenBeforeATableGoesByIt` shows.

# An erasure left the content of a document whose head was lost

**Found by** an independent tester, a model.

**How it showed.** The erasure succeeded and was logged, and all the content stayed. A gateway that woke from a pause also wrote an erased upload's parts back, where nothing found them again.

**Cause.** Only the head tied an ID to its upload's folder, and an upload looked for a tombstone only if it reached its end.

**Fix.** An index that is kept for good names each ID's folders. For a document of release 0.7.0 with no head, the erasure searches the service's records once. An upload that fails looks for the tombstone too, and the daily recheck goes by the index. An upload costs one more write.

**Test.** `TestA5AnErasureFindsADocumentWhoseHeadIsLost`, `TestA5AnUploadThatGoesOnAfterItsErasureLeavesNothing` and `TestAStoreOfTheFirstReleaseOpensWholeAndCanBeShared`.

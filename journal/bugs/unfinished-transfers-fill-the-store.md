# Transfers that never finished filled the store, and barred their IDs

**Found by** an independent tester, a model.

**How it showed.** A peer with a quota of 20 MiB had 375 MiB in the store. A day later the sweep of those parts counted as an erasure, so the documents could never be sent again. An upload that was refused for want of room also kept that room for a day.

**Cause.** Only an erasure on the ledger could destroy parts safely, since a paused sweeper might otherwise destroy a later, whole copy.

**Fix.** A folder is abandoned for good before its parts are destroyed, and a later attempt takes another. So that needs no ledger and no clock, and is done as soon as the want ends or the store is full. A transfer that is sent again begins from its first byte. A document that becomes whole within a finality delay of its call's end is still uncharged, and is swept after a day, which bars it. See [the store of documents](../store-of-documents.md).

**Test.** `TestADocumentThatNeverArrivedLeavesNothingAndCanBeSentAgain`, `TestAnUploadThatFillsTheStoreGivesItsRoomBackAndCanBeRepeated` and `TestASweeperThatIsPausedDestroysNoDocumentThatWasConfirmed`.

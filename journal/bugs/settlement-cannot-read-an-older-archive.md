# An archive from before rules 5 passed for an empty one

An independent tester, a model, lost a ledger that was still under rules 4. `settlement sign` said that its archive had nothing, and the way on refunded an executed call.

**Cause.** Reading begins at a checkpoint, and such an archive has only spans.

**Fix.** The refusal says what the archive has, and that executed calls must be marked by hand. Those spans are still not read: with no state, nothing shows which history they are of, or where it ends.

**Test.** `TestAnArchiveOfOldBlocksAloneDoesNotPassForAnEmptyOne`.

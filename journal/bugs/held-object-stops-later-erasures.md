# One held object stopped all later erasures

**Found by** an independent tester, a model.

**How it showed.** After one object under a legal hold and 1,024 more erasures, those of a period were logged and never done. `doctor` found nothing.

**Cause.** The bookmark never passed a page of the log that had a failure, and nor did the recheck.

**Fix.** An erasure that fails is noted in the store as owed, and the bookmark goes on. Another loop tries those each minute, and `doctor` shows how many there are. Periods, the log and the sweep each have a loop of their own.

**Test.** `TestA5AnErasureThatCannotBeDoneHoldsUpNoOtherAndIsShown` and `TestA5AHeldBookmarkHoldsUpNoErasure`.

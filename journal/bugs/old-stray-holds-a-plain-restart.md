# An old stray made a plain restart wait for its backlog

An independent tester, a model, found this in [the wait for lost rows](new-call-spends-a-lost-payment.md). After one stray with the app's key, the next plain restart reserved nothing until its whole backlog was applied, and a sound call stalled.

**Cause.** Each outcome with no row entered `ferry.lost_rows`, even after its copy had caught up, and only the next start emptied that.
A survey could also enter a row falsely, if its call ended and the app deleted it just after the look-up.

**Fix.** Only a copy that is catching up enters rows, so its own deletion follows. A survey looks a call up again once it has found no row.

**Tests.** `TestAStrayFromBeforeAPlainRestartIsNoLostRow` and `TestARowThatIsDeletedDuringASurveyIsNotLost`.

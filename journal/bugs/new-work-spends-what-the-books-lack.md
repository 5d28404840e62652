# After a restore, new work spent what the books lacked

Developers and testers, all models, had left three known issues: a peer collected what a lost row with the app's own key had paid, the app's new row paid it again, and a berth was sold again after `reserve` had booked another than its caller was told.

**Cause.** Only votes waited, and only for lost calls with drawn keys.

**Fix.** Votes, rows and completions wait for every lost call and every misbooking. See [the options](../books-that-differ.md#holding-new-work).

**Cost.** After such a restore the database's new work waits for its operator. Money that the app pays out by other means than a call is still a known issue.

**Tests.** `TestANewCallCannotSpendWhatACallThatNoCodeMakesAgainHasTaken`, `TestNoCallSpendsWhatALostTransactionOfTheAppsHasPaid`, `TestNoBerthIsSoldAgainWhileTheBooksDifferFromWhatACallerWasTold`, `TestNoCallIsReservedBeforeAVerdictIsComparedWithASecondCompletion`, `TestNoCompletionAcceptsACallWhileTheBooksLackALostRow` and `TestACallThatOnlyGivesALostRowsKeyAgainIsNotReserved`.

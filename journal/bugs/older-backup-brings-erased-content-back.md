# A backup from 0.7.0 brought erased content back for a day

**Found by** an independent tester, a model, in the first fixes to the store.

**How it showed.** It was copied over the store, and nothing was erased again until the daily recheck.

**Cause.** Such a backup has no bookmark by which it could be noticed.

**Fix.** Each minute a gateway looks for the heads of 64 erased documents from a random place in the log, and checks the whole log if one is there. That is sure for a short log, and only likely for a long one. It costs 64 reads a minute.

**Test.** `TestA5ABackupWithNoBookmarkIsNoticed`.

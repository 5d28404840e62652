# Some directories of 0.7.0 could not be read after the upgrade

**Found by** an independent tester, a model, in the first fixes to the store.

**How it showed.** One with no inode left, or mounted read-only, answered 503 to every download and erasure. So did a service whose folder was a link to another disk.

**Cause.** Each request needed the mark, which such a store could not take, and worked within the ledger's folder, which no link may leave.

**Fix.** A folder that every older store has stands in for the mark, and a failure to write the mark refuses no read. A service's folder is followed if it is a link. One that dangles is a failure, and never an empty store.

**Test.** `TestAnOlderStoreThatTakesNoMarkIsReadAndErased` and `TestAServicesFolderMayBeALink`.

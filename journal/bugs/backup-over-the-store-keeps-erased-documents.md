# A backup that was copied over the store kept erased documents for a day

**Found by** a model, in [the trial of documents](../documents-trial.md).

**How it showed.** The copy left the newer bookmark in place, so only a restart or the daily recheck erased them again.

**Cause.** The bookmark was one object, which such a copy need not overwrite.

**Fix.** Each bookmark has a new name and replaces the last. A copy brings its own back, and the lowest counts. A gateway that sees this also goes through the whole log at pauses that double from a minute, since the copying may still be going on.

**Test.** `TestA5ABackupThatIsCopiedOverTheStoreIsErasedAgainWithNoRestart`.

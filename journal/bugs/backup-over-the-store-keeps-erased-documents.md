# A backup that was copied over the store kept erased documents for a day

**Found by** a model, in [the trial of documents](../documents-trial.md).

**How it showed.** The copy left the newer bookmark in place, so only a restart or the daily recheck erased them again.

**Cause.** The bookmark was one object, which such a copy need not overwrite.

**Fix.** Each bookmark has a new name and replaces the last. A copy brings its own back, and the lowest counts. A gateway that sees this also goes through the whole log at pauses that double from a minute, since the copying may still be going on. The first version did that only when no erasures were being logged. A storm then put back a backup that had been copied during erasures, and so had documents from before its own bookmark, and those stayed. Now each bookmark names its writer, and one that is not past that writer's last is a backup's.

**Test.** `TestA5ABackupThatIsCopiedOverTheStoreIsErasedAgainWithNoRestart` and `TestA5ABookmarkThatGoesBackHasTheWholeLogCheckedAgain`.

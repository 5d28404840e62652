# A network for tests deleted the real one's checkpoints

An independent tester, a model, gave two networks the same archive and ledger name. The busier one deleted all that the other needed for a restore.

**Cause.** The folder is named by the ledger alone, and validators deleted by height.

**Fix.** Each validator leaves a mark that says whose objects have its tag, and deletes only what is known to be its own ledger's. Readers pass over the other's objects. An object with no mark that the node cannot open now stays for good. A neighbour that runs an earlier release still deletes by height.

**Test.** `TestTwoLedgersInOneFolderLeaveEachOtherAlone`.

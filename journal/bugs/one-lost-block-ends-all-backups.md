# One lost block ended all backups

An independent tester, a model, removed a span from an archive and restored with `--accept-loss`. `ferry backup` then asked for the first lost block until its time was up.

**Cause.** Nodes knew that a block can be lost for good. The backup did not.

**Fix.** A backup goes without a block if the archive answers that it lacks it, and so do a quorum of the nodes. It names such blocks. Its check asks the same of any block that it cannot read, so damage to the copy alone still fails.

**Cost.** Every backup asks again for each lost block. If one comes back, the backup needs a new directory.

**Test.** `TestALedgerThatHasLostBlocksIsBackedUpAndRead`.

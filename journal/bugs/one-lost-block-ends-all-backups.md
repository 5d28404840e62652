# One lost block ended all backups

An independent tester, a model, removed a span from an archive and restored with `--accept-loss`. `ferry backup` then asked for the first lost block until its time was up.

**Cause.** Nodes knew that a block can be lost for good. The backup did not.

**Fix.** A backup goes without a block if the nodes say that neither they nor their archive have it. The backup machine's own view of the archive counts for nothing, since a second reader saw that its file may name a former one. It names such blocks. Its check asks the same of any block that it cannot read, so damage to the copy alone still fails.

**Cost.** Nodes of 0.7.0 do not look in their archive for it. Every backup asks again for each lost block. If one comes back, the backup needs a new directory.

**Test.** `TestALedgerThatHasLostBlocksIsBackedUpAndRead`.

# One lost block ended all backups, and listings of later days

An independent tester, a model, removed a span from an archive and restored with `--accept-loss`. `ferry backup` then asked for the first lost block until its time was up. `calls --since T --from` failed for a later, sound period, whenever its search for T met a lost block.

**Cause.** Nodes knew that a block can be lost for good. The readers of copies did not.

**Fix.** A backup goes without a block if the archive answers that it lacks it, and so do a quorum of the nodes. It names such blocks. Its check asks the same of any block that it cannot read, so damage to the copy alone still fails. The search for a time judges a lost block by the next sound one.

**Cost.** Every backup asks again for each lost block. If one comes back, the backup needs a new directory.

**Test.** `TestALedgerThatHasLostBlocksIsBackedUpAndRead`.

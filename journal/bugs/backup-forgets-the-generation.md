# A backup on a machine with only a kit was refused when needed

An independent tester, a model, backed up a ledger that had been restored once, on a machine that had a node's kit and ran no node. The command reported success, and `restore` later refused the copy as older than the archive.

**Cause.** The backup took its generation from the machine's state, which kits leave out.

**Fix.** A generation's first block names it. The check reads every block, and so finds the latest.

**Test.** `TestALedgerThatHasLostBlocksIsBackedUpAndRead`.

# A lone node deleted the second copy of its history

An independent tester, a model, changed one byte in a simulated ledger's archive. A settled call was then `HISTORY_LOST`.

**Cause.** A ledger's only node let go of every archived block, since no other node could overwrite it.

**Fix.** It does so only with `archive_versioned`, as other nodes do, and otherwise takes its blocks back. Its disk then grows with the history.

**Test.** `TestALoneNodeKeepsEveryBlockWithoutTheOperatorsWord`.

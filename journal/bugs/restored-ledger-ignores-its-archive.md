# After a restore, a start no longer saw the archive's later blocks

An independent tester, a model, restored a backup while the archive was away. The archive came back with three confirmed calls, and the waiting nodes went on without them.

**Cause.** The archive was read only from the node's own generation on, in case earlier ones were disowned. But only a vouch disowns.

**Fix.** While a generation has no block of its own, the earlier ones since the last vouch are read too, unless a loss was accepted. A generation with the same number is a rehearsal's or a rival's, and is left out.

**Test.** `TestARestoredLedgerHeedsTheArchiveOfTheGenerationBefore`.

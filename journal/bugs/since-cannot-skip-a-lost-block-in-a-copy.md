# `--since` could not skip a lost block in a copy

A tester, a model, listed a sound period from an archive that had lost an older span. The gateway gave 38 calls, and `--from archive` none.

**Cause.** The search for the first block bisects, and failed on any block that it could not read.

**Fix.** It goes on to the next block that is kept. A listing still fails if a lost block may be in its period.

**Test.** `TestASearchByTimePassesOverLostBlocks`.

# A PostgreSQL pair's first drawn key waited for a look-up of ended calls

An independent tester, a model, found it. A pair had one open long call, and then 150,000 ended calls with their own keys. Its first drawn key held it for 30 to 55 s, with `ferry.problems` empty. Without the long call it took 0.4 s. Nothing is lost.

**Cause.** Each pair was checked before its first drawn key, for a lost call that was saved after the survey. That check had a mark of its own, which moved only afterwards, so it looked up every index from the first pending call on.

**Fix.** [No such call can be saved after the survey](held-call-outlasts-a-failover.md) under rules 6, so no pair is checked there. Rules 5 keep the check and its wait. The survey's mark moves with every answer.
A database's very first survey has no mark, and so still looks up all calls since an open one. It shows as a `doubt` after 15 s.

**Test.** `TestAPairsFirstDrawnKeyWaitsForNoLookUpOfEndedCalls` shows that no check runs, and does not time it.

# One broken connection stalls the first call of a long run

An independent tester, a model, closed a Go worker's connection 1 s into a run of thirty calls of 500 ms, under a stall limit of 10 s. The run's first call stalled.

A stream that ended started the limit of each run's first call, since that may be what stopped the worker. On the new stream the call waited behind the unfinished run, so nothing [renewed or recalled](../renewals.md) it.

A run of several calls whose length the gateway chose now starts no limit. The next stream offers its first call alone, so a call that crashes its worker is still found.

A shared copy with one hand had a second cause. It opened no stream until `Commit` had caught up, which waited for that run, so the ledger heard of no copy at work. It now opens one at once beside such a run.

**Cost:** if such a run never returns, its calls wait until their deadlines, as after a recall. The second fix at first [let a hung copy back into its crew](hung-copy-comes-back-with-no-free-hand.md).

`TestAStreamThatEndsStartsNoLimitForARunOfSeveralCallsW6` and `TestASharedCopyInALongRunOpensItsNextStreamAtOnceW6` fail without the fixes.

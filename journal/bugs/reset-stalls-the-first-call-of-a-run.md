# One broken connection stalls the first call of a long run

An independent tester, a model, closed a Go worker's connection 1 s into a run of thirty calls of 500 ms, under a stall limit of 10 s. The run's first call stalled.

By reading, a stream that ends starts the limit of each run's first call, since that may be what stopped the worker. On the new stream the call waits behind the unfinished run, so nothing [renews or recalls](../renewals.md) it.

It is open, and no fix has been tried. `TestAStreamThatEndsStartsNoLimitForARunOfSeveralCallsW6` shows that step in the gateway.

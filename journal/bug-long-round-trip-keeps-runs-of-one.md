# A handler with a long round trip gets one offer at a time

This is open. An independent tester, a model, gave a worker six lanes and a round trip of 600 ms for each run. It served under half of 12 calls a second, and three stalled, in both of two runs. The third release's client did worse.

A run is [cut to its pair's turn](bug-calls-that-turn-slow-stall-a-worker.md), which is a second when many pairs wait. Two offers do not seem to fit, so none is ever tried, and the cost for each run is never found.

No fix has been tried. A trial of two would find it, and would also double a lap of calls that are in fact slow, so it must be rationed.

`TestAHandlerWithALongRoundTripGetsLongRunsOnManyLanes` shows it.

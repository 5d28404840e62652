# A worker's handler with no cost for each run got long runs

An independent tester, a model, sent a Go worker quick calls on three lanes, and then calls of 2.5 s. Its `Vote` had no cost for each run, yet it got runs of over 30, and up to four calls stalled.

The [last fix](calls-that-turn-slow-stall-a-worker.md) had dropped the least cost that is worth spreading. A call of `Vote`, its slice of votes and the reading of the clock outweigh a quick offer many times.
The test's handler cost exactly nothing, which no real one does.

A cost of under 50 µs for each run again counts as none.

**Cost:** a very quick handler is called for every one or two offers, as the last fix meant it to be. I did not measure its rate.

`TestTheCostOfCallingAHandlerEarnsItNoLongRuns` was seen to fail without the fix. The tester's case now has runs of two at most, and no stall.

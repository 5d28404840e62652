# A handler with a long round trip got one offer at a time

An independent tester, a model, gave a worker six lanes and a round trip of 600 ms for each run. It served under half of 12 calls a second, and three stalled. The third release's client did worse.

A run is [cut to its pair's turn](calls-that-turn-slow-stall-a-worker.md), which is a second when many pairs wait. Two offers did not seem to fit, so none was ever tried, and the cost for each run was never found.

A pair whose lone offer takes 0.5 to 2.5 s now tries a run of two. From then on its further offers may add the pair's share of 5 s to a run. After a trial in vain no pair makes one for sixteen times the time that it added.
The tester's case now executes all 360 calls, where it executed 158 to 172.

| Tried | Why not |
|---|---|
| Let such a run take twice a lone offer's time | With a trip of 1 s and 50 ms for each call on 20 lanes, a lap grew from 21 to 41 s. |
| Grow the run by half in each lap | The source had begun to refuse calls by then: 280 and 336 of the 360 ran. |
| Believe any small difference between one offer and two | With calls of 0.5 to 1.5 s on 22 lanes, the longest lap grew from 27 to 32 s. |
| One estimate of the length: `trial` alone | A handler that pays for each run took 7.2 s for 2 s of work. |
| One estimate: `trial`, which also grows while the time for each offer falls | It passes the tests. But if calls differ by a fifth and runs are free, a quarter of the calls are in runs of over three, where none were. They stall when calls turn slow. |
| One estimate: `alone` | A handler that pays for half of its runs made 40,000 trips for 100,000 calls. |

**Cost:** a lap of calls that are in fact slow takes up to about 2.5 s longer, and one of a handler with a round trip up to 5 s. That matters only where a lap is near the stall limit.

**Still open:** a round trip of over 2.5 s, on any number of pairs. A trial of two could then take over 5 s, and a worker does not know its service's stall limit. `TestAHandlerWithARoundTripOfSecondsGetsLongRuns` shows it.

`TestAHandlerWithALongRoundTripGetsLongRunsOnManyLanes` was seen to fail without the fix, and `TestTheSearchForARoundTripAddsLittleToALapOfSlowCalls` without the wait between trials.

# Runs that cost nothing kept a worker's others short

An independent tester, a model, ran a Go worker that made a round trip of 40 ms for each run, unless it could answer all its calls from memory. Half of them needed the trip. Of 6,000 calls at 200 a second
it served 3,425, and the rest were refused. It served all if every call needed the trip, and so did the last release.

The [cost for each run](calls-that-turn-slow-stall-a-worker.md) was taken from the quickest run, so each free one hid it, and runs stayed at one and two offers.

A run now also grows by half while it takes about as long as the last lone offer did. One that takes much longer is halved, and one that is much quicker starts again from one.

| Tried | Why not |
|---|---|
| Leave free runs out of the estimate, on paper | A handler with a few slow calls, each with its own cost, looks the same and would get long runs. |
| Compare averages, on paper | They outlast a slow spell, so that quick calls get long runs just before the next. |
| Double the run | With a fifth of the calls slow, 2.4% of all were in runs of over 16. |

**Cost:** nothing in speed. A handler with some slow calls now and then gets a longer run by chance, and can stall a call if the rest turn slow just then.

`TestAHandlerThatPaysForOnlySomeRunsGetsLongOnes` was seen to fail without the fix, and `TestAHandlerWithSomeSlowCallsSeldomGetsLongRuns` holds the other side. The tester's case now serves all 6,000.

## Nine calls in ten from memory

Another tester, a model, found that this mended only part. With a trip of 100 ms that a tenth of the calls need, about 5,000 of 6,000 ran: each free run started the growth again.
A cost of 2 to 250 ms is now remembered until 24 offers in a row have done without it, and all 6,000 run. The first test above has that case now, and was seen to fail without this.

**Cost:** a handler with some slow calls of that length gets somewhat longer runs, and so more chance of a stall if the rest turn slow. Rarer misses, and longer trips that most calls do without, still start the growth again.

That memory is gone again. [Trials under a backlog](varying-round-trips-keep-runs-short.md) serve the same handler, and those with rarer misses and longer trips.

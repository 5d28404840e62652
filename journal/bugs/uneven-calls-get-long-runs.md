# Uneven calls earned a Go worker long runs

An independent tester, a model, found two ways in which a handler with no cost for each run came to get long runs, and stalled calls. Each came from a fix.

## A slow call and a quick one

Calls of 2 s and 5 ms took turns on six lanes, and 4 of 96 stalled. The [trial of two](long-round-trip-keeps-runs-of-one.md) took as long as a lone offer, which looks like a round trip. Every pair then got up to
eight offers in the same lap, which grew from 12 s to 48 s.

A slow pair's run now at most doubles, or grows by as many lone offers as fit in 5 s. A run that adds over twice its pair's share is in vain, and until the next trial is due no slow pair's run grows beyond its share.
That alone failed twice: runs of three were cheap on all lanes and then dear on all, and the least turn of a second let them grow all the same. So a run of three falls back to two meanwhile, and a slow pair has no least turn.

## A few dear calls

One call in ten took 5 ms, and then all took 2 s. In two of three runs calls stalled. Since [free runs are passed over](free-runs-keep-a-workers-runs-short.md), runs had grown until each had about one dear call.

Once a run costs half as much again as a lone offer, free runs are no longer passed over for 2,048 offers.

## Cost and what is left

In a model of the client, a handler with a round trip of 600 ms takes 7 to 18% longer over 2,000 calls a lane. One whose trips vary, and that most calls do without, may have short runs for those 2,048 offers.

Trials still add a few seconds to a lap. In that model, twelve lanes of which four calls in five take 2 s have a longest lap of about 31 s, where it was 27 s before there were trials. That passes the default stall limit, and is open: `TestATrialKeepsALapThatJustFitsWithinTheStallLimit` shows it.

`TestSlowAndQuickCallsInTurnKeepNoPairWaitingForTheStallLimit` and `TestAHandlerWhoseFewSlowCallsAddUpMostlyGetsShortRuns` were seen to fail without the fixes.

## Round trips that vary

Another tester, a model, ran a handler that answers nine calls in ten from memory, and otherwise makes one trip of 50 to 150 ms for its run. Of 6,000 calls at 200 a second it served 4,838 to 5,645 in the time allowed.
The last release served all, and so did the client just before this fix. A slower trip looks like a second dear call, and each one begins the 2,048 offers again.

No count mends both: in the model, 384 still gives a few dear calls long runs, and 512 already falls 28 s behind. [A later fix](varying-round-trips-keep-runs-short.md) mends it, and removes the 2,048 offers.

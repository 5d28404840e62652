# Round trips that vary keep a Go worker's runs short

**Open, and a regression.** [An independent tester, a model, found it](bug-uneven-calls-get-long-runs.md#open-round-trips-that-vary). A handler answers nine calls in ten from memory,
and otherwise makes one trip of 50 to 150 ms for its run. It falls behind at 200 calls a second, which f61d537 served.

`client/speed.go` compares each run with the last lone offer, so a slower trip looks like a second dear call. Nothing tried here mends that without harm to another handler, and the client is unchanged.

## The model

A model in virtual time ran the client's own queue behind a simplified gateway window and a stall limit of 30 s, for 100 or 120 s a case. Handlers had fixed, varying and cached trips,
costs for each call, or calls that turn slow. Each ran on 1, 4, 14, 64 and 256 pairs, with a backlog and with steady load. Many cases overload any rule, so only the differences matter.
The rule of f61d537 was modelled as answering each response whole, behind the present window. The full model was not kept.

A case is *worse* if, in the mean of 6 to 32 seeds, it serves a tenth and five fewer calls than the present rule, or stalls a tenth and half a call more. *Better* is the reverse.
Handlers were added along the way, and some rules ran on a subset.

| Rule | Cases | Better | Worse | Why not |
|---|---|---|---|---|
| That of f61d537 | 1,785 | 278 | 633 | It stalls 116,968 calls, where the present rule stalls 82,872. |
| Fit a cost for each run and each offer from decayed sums | 1,365 | 112 | 123 | Noise passes for a cost for each run. Three tests fail. |
| Alternate a length and its double, and move to the cheaper | 1,365 | 100 | 230 | Lengths drift up where neither is cheaper. Four tests fail. |
| Always pass over free runs | 1,365 | 81 | 118 | A few dear calls get long runs again. One test fails. |
| Under a backlog, try a run that should hold eight dear calls, and go on while it costs under half of that | 720 | 38 | 46 | It serves the tester's handler on up to 14 pairs, and passes the tests. But calls that turn slow also make a backlog: one case went from no stall to 11. These figures are of its most guarded form. |
| Forgive a run that the dearest recent lone offer would explain | 1,785 | 16 | 10 | See below. |

The first two new rules would have replaced the special cases. Each was tried in one form, and not tuned.

## The nearest miss

[The last of those](../experiments/run-lengths/README.md) is a small patch. It passes the earlier tests of runs, and the first test of this bug. In the model, of 24,000 calls to the tester's handler:

| Pairs | f61d537 | Present rule | Patch |
|---|---|---|---|
| 1 | 23,951 | 15,746 | 23,923 |
| 4 | 23,344 | 14,864 | 23,600 |
| 14 | 22,370 | 15,376 | 19,585 |

On real processes it does not always help. Of 6,000 calls in 30 s on one pair, the worker had answered 3,553, 3,183, 3,575 and 3,241 by 33 s without it, and 4,306, 6,000, 6,000 and 6,000 with it.
The likely reason is that a pair can begin its 2,048 offers of short runs before it has seen a slow trip.

It also hurts the handler that looks the same in short runs: a tenth of its calls take 50 to 150 ms each. When those turn slow on 14 pairs, stalls rose from 0.3 to 3.6 in the worst case.
Only long runs tell the two apart, and any long run stalls calls if they turn slow within it. A `Vote` that can answer part of a run would end that, and changes its contract.

## The bug is wider than first found

In the model, on one pair, and no better with the patch:

| Handler | Calls | f61d537 | Present rule |
|---|---|---|---|
| Half the calls need a trip, log-normal with a median of 80 ms and a sigma of 0.7 | 24,000 | 23,946 | 3,833 |
| A tenth need one of 200 to 600 ms | 6,000 | 5,885 | 3,171 |

`TestAHandlerWhoseRoundTripsVaryAndAreSeldomNeededKeepsUp` and `TestAHandlerWhoseRareRoundTripsVaryKeepsUpOnSeveralLanes` show the bug. The patch mends only the first.
`TestHandlersOfManyShapesKeepUpAndStallNoCall` is a small form of the model, with no window, and holds handlers that the present rule serves.

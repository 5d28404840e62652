# Who says that a call is in hand

## The problem

A gateway takes a worker's first `concurrency` unanswered runs to be in its hands, and a call stalls by that clock. A review asked for credits in place of that guess, and for heartbeats that list the calls, with the guess deleted.
An [earlier reading](hung-copies.md#what-was-not-done-one-mode-with-credits) had doubted that much could go. This time it was built.

The guess was wrong in plain use. A Go worker with one hand begins no `Vote` during a `Commit`. With a limit of 6 s, a `Commit` of 4.2 s and a `Vote` of 4.2 s, the call stalled though `Vote` had had it for under two.
`TestACallThatWaitsForACommitDoesNotStallW6` shows that.

## Credits and lists, with the order deleted

[The patch](../experiments/credits/README.md) has each request state the worker's credits and its runs in hand. A worker of 0.6.0 states neither, so it gets `concurrency` runs, and each is in hand once it is sent.
A call that crashes its worker is in no list. So a stream that ends marks all of its unlisted calls, and the next worker must list such a call before it begins.

These are runs a second in `BenchmarkShortRuns`, with one hand and one call a run. Each is one run on four cores of a busy machine.

| Round trip to the gateway | By the order | Stated credits | Fixed credits |
|---|---|---|---|
| Loopback | 10,658 | 20,183 | 1,176 |
| 2 ms | 9,690 | 13,345 | 279 |
| 20 ms | 3,402 | 3,623 | 42 |

The first two columns ran at different loads, so they show only that stated credits are no slower. The last is what a worker of 0.6.0 with one hand would get. It is the present code with nothing sent ahead.

| Hope | Result |
|---|---|
| About 1,200 lines go. | The gateway lost 134 and gained 130, and the client gained 57. Standbys, recalls, rations and passes do not rest on the order. |
| The client becomes simpler. | It must still keep the order for a gateway of 0.6.0. |
| Today's workers keep working. | They do, at a ninth to an eightieth of their speed, and their link's time counts against their calls. |

Of the client's tests of workers, one failed with the patch: `TestAVoidVotesHandGoesToTheRunThatWaitedForItW5`, which checks the order. That was not traced.

Keeping the order for old workers beside credits for new ones would be a fourth mode, and credits gain an app nothing. So the patch waits until workers of 0.6.0 may be dropped.

## What was chosen: lists alone

A heartbeat may list the runs in hand, and the list sets each run's clock. The order remains for a worker that lists nothing, for one that has fallen silent, and to say which call to blame for a crash.
So a worker that is heard has no call timed that it has not listed, and needs no new field in `Offers`. An older gateway ignores the list.

Go's client sends one only when a run has waited for 250 ms, and no oftener than that. A hub's worker has hundreds of runs in hand, and sends a heartbeat every 50 ms.

A call whose limit is already running when it is offered again, as after a crash, is still handed over by the order.

## Calls that stall after an expiry

Lists do not end [that known issue](bugs/calls-near-their-deadline-stall-unoffered.md), since the ledger gives those calls up, whatever is in hand. One more fix was thought through: hold such calls until they truly expire, and let a vote
that was cast in time count in the block after its deadline. That executes a call past its deadline, against R3, so it was not built.

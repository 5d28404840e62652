# A whole stall limit for each copy

Under rules 5 the limit ran from a call's first hand-over, whoever had it since and whatever else was in its run. Rules 6 have this invariant:
**a call that a worker has been given stalls only once one copy has had it for a whole limit.** It holds for the first four copies.

## Renewals

The pair's record names the shift that has its first call, and the shift that serves the pair. When either changes, the limit begins again.

An earlier attempt failed because a gateway reports a call only after half the limit. Now the ledger sees a change of holder by itself, and a gateway reports at once a call whose limit is already running.
The ledger cannot see a lone copy go, or one with no `concurrency` come, so their gateways send a `Renew`.

| Option | Why not |
|---|---|
| No bound on renewals | A call that crashes each copy would hold its pair until its deadline. |
| One renewal | A slow call in a crew uses that up after a second, when its first copy is taken for hung. |
| Count the first copy's late answer | It was made without knowing of the second copy's votes, so both could sell the last item (W2). |

The cost is that such a call can hold its pair for four limits. The audit wanted one limit from the first hand-over. It now wants one limit from each renewal, three renewals at most, and none for a contract.

## Recalls

A run of the default length is the gateway's guess, so its time counts against none of its calls. After a whole limit the gateway ends the round, and offers the first call alone.

| Option | Why not |
|---|---|
| Runs of one by default | [Tried and undone](bugs/calls-that-turn-slow-stall-a-worker.md). |
| A limit for each call of the run | One call that hangs would hold its pair for 64 limits. |
| Recall after half the limit | A handler that needs most of the limit for each run would lose every long one. |
| Recall runs of a stated `max_run` too | The app has said that it can do so many at once. A hang would hold the busiest pairs twice as long. |

The recalled run's work is done again, and a call that hangs at the head of such a run stalls after two limits.

## Kept lots

`Join` and `Leave` cannot name a lot, so a copy with a slow call kept all its pairs or none. `Keep` names the lots that stay. The baton records them, so that no other copy's `Join` takes one, and no busy copy is given more.
Sending each waiting lot to the copy with the fewest fell to argument: that copy is the one that is busy.

When the copy takes its part again, other copies lose the work in hand on those lots, as at any `Join`. A crew of two gains little, since the slow call takes up its first copy too.
A pair that shares the slow call's lot still waits, since a shift is kept for each lot and not for each pair. `TestASlowCallHoldsUpNoOtherPairOfItsLotW5` shows that.

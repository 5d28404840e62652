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

## Shifts that leave

A call is timed only while a shift that can still decide it has it in hand. A gateway that has died cannot say that its shift has ended, so the worker's next stream does, with a `Leave`. That uses a renewal, and the next hand-over then uses none.

| Option | Why not |
|---|---|
| The new stream sends a `Renew` for each call that it finds handed over | The old gateway's last word may come after that read. |
| A `Leave` takes the baton from the shift | A shift that has not voted yet has calls and no baton. Sound votes on their way would be void. |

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

This was built and undone before its release. [The patch](../experiments/kept-lots/README.md) has the code.

`Join` and `Leave` cannot name a lot, so a copy with a slow call keeps all its pairs or none. A new operation, `Keep`, named the lots that stayed while slow calls took up all of a copy's hands, and its other lots went to free copies.
The baton recorded the kept ones, so that no `Join` took them. Once a hand was free, the copy took an equal part again, as at a `Join`.

| What went wrong | Why |
|---|---|
| [A vote halted the ledger](bugs/lone-copy-after-a-keep-halts-the-ledger.md) | Kept lots outlived their crew in the worker's record. |
| [A slow call moved until it stalled](bugs/keeps-move-a-slow-call-until-it-stalls.md) | Each `Keep` ended by taking lots from other copies, whatever those had in hand. |
| Its test of a whole crew timed out once in CI | Not traced. |

It also did little for a crew of two, and nothing for a pair in the slow call's own lot. The bug that it fixed makes calls wait, while it had sound calls rolled back in plain use.
So "A slow call holds up the other pairs of one shared copy" was open again, until copies [kept pairs](kept-pairs.md).

Another attempt should take back only the lots that were lent, and none with a slow call in hand. It should first add the operation to the simulation.

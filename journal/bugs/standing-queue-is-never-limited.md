# An overloaded ledger whose queue could not grow was never limited

The audit's `--overload` schedule failed now and then because no gateway called its ledger overloaded, while calls waited over 10 s for their block. Its pipeline keeps 3 s of calls
unanswered, and fills that window before a delay is noticed. A limit needed a queue that grows, so it was reached only by chance. The gateway's own shares cap a queue in the same way.

The ledger's flow is now also overloaded if it is late and too long for a whole stay, and has shrunk by under a sixteenth of the calls that left it. A peer's flow keeps the old rule,
since its backlog after an outage is promised a whole window.

**Cost:** after an outage, a ledger that is offered over 94% of what it carries now has calls refused until its queue is short. `TestALedgerWhoseLongQueueStandsIsLimitedR8` fails without the change.

One of three runs after that failed in another way: a ledger was silent for 28 s after all its validators lost power, waiting for every peer as one does whose disks went back. The imitated power loss took the
last, unsynced watermarks but left their traces in the machine's memory, which no real one can. Each imitated host now has a memory of its own, which it loses with its power.

## Why the schedule failed now and then

It passed three of six runs with the new rule, on a machine at a load of 60 to 300. Five came to the ledger's limit, against one of two before.

| Failure | What was found |
|---|---|
| The silence above | The imitation's fault, and not seen in the three runs since. |
| No gateway called its ledger overloaded | No call waited over 6.6 s, which is the wait that the rule allows. With 3 s of calls at 4,000 a second, the load is an overload only if the paused ledger carries under about 1,600. See below. |
| R5: a call that is ready after 1 s still held its pair after 3.1 s | Blocks 132, 133 and 135 were full or nearly so, and 134 was the first after a power loss of 3 s. The judge takes a pair's head to be tried in every block. A full block can pass a held pair over, and nothing shows in which block this call was first tried. |

**The load was no sure overload.** Unpaused, `comet-0` carries about what it is offered. Paused for 1.7 s in every 2, it made one block in 10 s on a busy machine, which is an outage, and no limit is due for that.
The limit came, when it did, in the ten seconds after the pauses. The schedule keeps all of that, and now goes on to offer `comet-1` three times what its blocks take, for 40 s, while a validator loses power.

**Full blocks do not starve a held pair.** A block that had no step left for held pairs keeps one for them in the next, and they then claim twice what they took. After a power loss many come due at once, and the
last of a hundred waits nine blocks. `TestR9HeldPairsMoveThoughNewCallsFillEveryBlock` shows that, and `TestR5NewCallsThatFillEveryBlockStarveNoHeldPairOfALimitedService` shows a limited service. It passed at once, as the broker did not change.

**The judge** now looks past up to nine full blocks for the first try, and as many for the last. A block counts as full if the audit can see three quarters of its steps. In other blocks the check is as it was.
It still cannot see a limit on a slow service, whose held pairs may wait five blocks. On a starved machine, that can fail a sound ledger.

# A worker that falters is not overloaded

## The problem

Four of the audit's schedules had 14 to 35 calls refused because a worker was "answering more slowly than it is called", though nothing was late. `31ec329` refused none.

A trace at the source's gateway showed why. The worker got ten calls a second from it, and answered none for a second and a half. At 17 open calls the gateway set a limit of 8. A second later the worker had answered 15.

## The causes

The [rule](stated-backlogs.md) was made for a whole route, and four of its assumptions fail for one callee.

| Assumption | Why it fails | Now |
|---|---|---|
| An outage gives no readings. | The route's other calls bring readings of a callee that stands still. Its pace fell to zero, and any queue was then long. | A period in which nothing passed sets no limit, and growth is counted from the end of the standstill. |
| A flow knows its usual pace. | A callee is named only once it has a queue. | It starts from its route's pace, and learns from periods in which its queue is short. |
| A slowdown begins when the queue does. | A worker always has a block's calls waiting, so the 5 s of grace were long over. | They run from when the queue was last short. |
| The pace tells how long a queue will take. | Two or three answers tell nothing. | A queue of up to 64 calls is long only once it has lasted 5 s. |

A queue that has shrunk since a standstill also no longer confirms the suspicion that the standstill raised.

`falter_test.go` has 17 cases of a worker that falters. All had calls refused before. Seven still did with everything but the last sentence and the new start for growth, and the same seven with that sentence added. None does with both.
The other changes were not measured apart. A worker that stays slow is still limited within 10 s.

The audit's `--overload` had 16 refusals with no ground in one run before, and none in two runs after. One of those two never came to a refusal for the gateway's own ledger, which that schedule requires. The run before came to it in only four blocks.

## Wrong guesses

- The first suspect was the worker's gateway, which calls it swamped. A worker with one hand, and a call that hangs in it, does have a queue. The fault was in judging that queue.
- Starting the count of growth anew after every empty period left 60 slow callees with no limit, since each answers once in ten seconds. So that is done only for a flow that had a pace.

## The partition at full size

`partition-comet` ran twice with a worker for every call, alone on 32 virtual cores, with seed 501. Neither run had a violation or an unresolved call.

| | Before the change | After it |
|---|---|---|
| The machine waited for its host, s | 5,010 | 364 |
| CPU a call, µs | 3,976 | 1,152 |
| Refused, of 5.9 million | 1,884,033 | 2,911 |
| Stalled | 154,815 | 2,702 |
| Catch-up, s | 143 | 44 |

The difference is the machine's, and says little of the change. On the first machine `hot-stall-comet` with workers also refused 2.9 of 4.3 million calls, and its load generator ran up to 32 s late.

In the second run every refusal came within 24 s in the middle of the cut. The host took 12% of the cores in that minute, and the run's latest block was 10.8 s late. Nothing was refused when the cut healed.
Of the stalled calls, 1,908 were on the ten pairs that were cut off. A call that is [passed](passes.md) near its deadline is rolled back as stalled, which probably accounts for those.

## Still open

**A slowdown of over 5 s is refused, whatever the calls' timeouts.** Those 2,911 calls had at least 30 s each, and most would have been executed.

**A surge's first seconds are saved.** On two cores, `back-office` without its faults executed 208,000 of 254,000 saved calls. Of the 44,000 that ran out of time, 40,000 were of the payroll's one pair.
Its queue was first stated after about 7 s, with 30,000 calls open. `onset_test.go` shows this as an expected failure.

On two cores that other programs also used, it executed almost nothing, with or without this change. In one such run a source heard nothing of the hub's queue for 76 s, which no rule can tell from an outage.

## Every trial of the three failures

[Earlier figures](earlier-figures.md#three-failures-at-50000-calls-a-second) has the last trial of each, with seeds 611 to 616. In the partition with workers, the slowest call that the report counts as clear of the fault took 609 s, which is untraced.
These are the trials of earlier builds:

| Scenario | Trials | Result | The fourth release |
|---|---|---|---|
| `relay-loss-comet` | 2 | It catches up in 5.6 s, and in 8.0 s on a disturbed machine. | 6.5 and 9.1 s, both disturbed |
| `hot-stall-comet` | 1 | The pair catches up in 4.9 s. Mean excess is **51 ms**, most likely because [a light node has one thread](cost-of-a-call.md#why-the-excess-rose). | 4.9 s, and 32 ms |
| `partition-comet`, and the same with workers, both at once on one machine | 1 | They catch up in **55 and 84 s**, and **refuse 11,507 and 24,898** of 5.9 million calls. With workers, **3,019 stall**. | 38 s with contracts, alone |
| `partition-comet` with workers, alone | 2 | It catches up in 44 s. It **refused 2,911** calls, all in 24 s in which the machine's host took its cores, and 2,702 stalled. On a machine that was starved throughout, it **refused 1.9 million** and took 143 s. | |
| `hot-stall-comet`, with a worker for every call | 3 | In one trial the pair caught up in 5.9 s, and a call cost 456 µs. Two on disturbed machines **refused 212,887 and 2.9 million** of 4.3 million calls. | |
| `relay-loss-comet`, with a worker for every call | 2 | It catches up in 9.1 and 11.8 s, and mean excess is **0.36 and 1.2 s**. | |

## What the change costs a flood

`cpu-flood` ran alone with seeds 701 and 702, in turns with a build from before this change and several others. That build executed 273,700 and 210,790 calls, and this one 228,572 and 238,136.
Only the first trial's host was undisturbed, so no difference shows. Neither build was back to normal 10 s after the flood: of about 3,500 calls in the next 7 s, the earlier refused 134 and 938, and this one 630 and 1,133.

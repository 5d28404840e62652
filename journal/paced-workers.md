# The app states its pace

## The problem

An independent study of `31ec329` found that a Go worker served one call for each round trip to its database: 18 a second at 50 ms. On 2,048 pairs, half of its calls stalled.

- The ledger ran the stall limit for every pair's first call at once, so each worker had to be a real-time scheduler.
- The client inferred from timings what a run costs, which the app's author knows. Four known issues were inputs on which it guessed wrong.
- `Vote` and `Commit` shared one lock, and each `Commit` had at most 128 KiB of verdicts.

## How runs are handed over

Only the chosen designs were built.

| Option | Judgement |
|---|---|
| A unary `Take` | It needs a session for each copy, a rule for lost answers, and a second path in the client for older gateways. |
| Exactly `concurrency` runs unanswered | One run at a time over a 30 ms link is 33 runs a second. |
| **`Offers` with a stated concurrency, and half a second of runs ahead** | Chosen. The worker begins runs in order, so the gateway knows that the first so many are in hand. |

`Vote` answers on receipt, so a thread is free at once, and the client can time its link. The stream ends if votes are then lost.

## Who keeps the time

A timer in the gateway dies with its stream, so a call that crashes its worker would never stall. The ledger keeps the time, and hears of a hand-over after half the limit, or when the
pair leaves its copy. The first version counted from the true hand-over in that second case too, and an ordinary restart stalled a call of 6.5 s under a limit of 10 s.

A call that hangs in the middle of a run takes the run's first call with it, and ends a limit later. So `Vote` may answer part of a run. After a stall the rest of the run came singly, and on the
hottest pair 40,481 calls were then refused as overload. None were once a part-answered run skipped that, and one pair could have more votes ahead. Those two changes were not measured apart.

## One guess stays

With no `MaxRun`, runs of one would take a worker with a trip of 200 ms from 100 calls a second to 5. A fixed 32 would stall one that needs a second for each call. So the default is what the pair answers in a
second, up to 64. Calls that suddenly take over half a second each can still stall one such run. The cap has a price on one pair. `BenchmarkWorker`, two runs each on a very busy machine:

| | Calls a second |
|---|---|
| `31ec329`, on two occasions | 55,000 and 111,000; 37,000 and 98,000 |
| No `MaxRun` | 19,000 and 14,000 |
| `MaxRun` of 4,096 | 44,000 and 54,000 |

That price is a round trip for each 64 calls. So a worker may now say that it votes in parts, and a pair that answers over 64 calls in 50 ms gets up to 512. Go's `Vote` still sees 64 at a time, so no more calls can stall.
In one run of each, no `MaxRun` went from 33,000 to 50,000 calls a second, while a `MaxRun` of 4,096 gave 91,000 and 79,000. If such calls turn slow, other pairs wait for up to 512 of them.

## Results

Other programs kept the machine's 32 cores at a load average of 50 to 180 for these runs of `back-office.toml`. None had a violation.

| Build | p99.9 in calm, payroll, deploy, hung, s | Refused, expired or stalled |
|---|---|---|
| first, seed 66 | 4.97, 4.7, 4.0, 3.0 | 0 |
| first, seed 67 | 3.0, 4.0, 4.0, 5.04 | 0 |
| with [hung copies moved](crews.md), at low priority | 3.9, 6.4, 4.2, 4.0 | 0 |
| last, at a load of 150 to 180 | 3.8, and misses in the rest | 63,751, 7,485 and 8,119 |
| last, at a load of 20 to 140 | 4.5, misses, misses, 4.0 | 67,878, 20,160 and 75,603 |
| with blocks on demand, seed 701 | 4.0, 4.9, 4.0, 4.4 | 0 |
| with the two fixes below, seed 721, at a load of 300 | misses in all | 207,443, 255,376 and 34,769 |

The guess about the bad runs was that starved copies were taken for hung ones. That was wrong. Two runs on three and five shared cores collapsed alike, and their gateways logged no such case.
They were short of CPU: the scenario needs 5.5 cores during the payroll, and in the bench one gateway with one thread serves all nine copies. Its reads of inboxes grew from 0.1 s to over 1 s. Two things made that worse:

- Streams took each other's copies out because blocks showed nothing of them, though all were at the same late gateway. A gateway now leaves alone a copy whose stream it has.
- Once calls expired, the [margin for passes](passes.md#a-margin-that-never-learnt) could stay too short for any vote to count.

A third suspect was that a read of over 300 ms is put to every node. With a patience of 1.5 s, three pairs of starved runs read no fewer bytes and executed no more calls, so that was taken back.
The two fixes do not cure a starved network. In the last run above, no call of the payroll window was executed. [Rations](rations.md) came of that.

The payroll's one pair has a ceiling too: 3 MiB for each trip of 110 ms is 13,000 calls a second.

The brief's three failures ran with a worker for every call, on a fifth of the ledgers and pairs with the same load for each, and 80 relays. None had a violation or a refusal. The hot pair caught up in 8.4 s, against a contract's 5.7.
On a link of 2 Mbit/s, 75 results of 200 kB took 80 s and 75 votes. Before, none was executed.

## On a machine that ran nothing else

These are with rations, on 32 cores of an AMD EPYC. The machine waited 35 to 246 CPU seconds for its host in each run, and small benches ran beside `back-office`. None had a violation.

| Scenario | Result |
|---|---|
| `back-office`, three seeds | No call refused, expired or stalled. The worst window's p99.9 was 4.8, 4.0 and 4.8 s. On a busy machine, a fourth seed also lost none, but took 8.1 s. |
| `copies.toml`, three seeds | One copy served 972 to 980 calls a second, and four served 3,887 to 4,041. |
| `hot-stall-comet`, at full size with a worker for every call | One call stalled, as planned, and its pair caught up in 5.9 s. Mean excess was 0.58 s, on 19 cores. |
| `relay-loss-comet`, likewise | No call was refused or expired, and it caught up in 11.8 s. Mean excess was 1.2 s, and 2.7 s around the pause, on 24 cores. That was not traced. |
| `trade-small` with the workers of `trade.toml` | p99.9 was 3.1, 3.7 and 3.5 s in three windows. In the last, the seed paused both gateways of one member, and 301 calls expired or stalled. Another seed, on a shared machine, gave 3.1, 3.1, 3.3 and 3.8 s. |
| `hang.sh` with those workers | p99.9 was 3.1 s in calm, and 4.1 and 5.05 s around the pauses. |

The backlogs ran beside a contract's, on a shared machine. Each executed at least 99.2% of the contract's calls.

| Seconds to catch up, for a worker and a contract | |
|---|---|
| `worker-backlog` | 18.8 and 17.0; 24.0 and 20.7; 39.6 and 35.9, when the machine stalled and 2,436 of the worker's calls were refused |
| `worker-partition` | 35.0 and 32.9; 47.0 and 44.5 |

`partition-comet` ran with workers at a fifth of its size, and caught up in 42 s. It refused 319 of 1.7 million calls, in a run in which the shared machine held up blocks for 7 s.

## Lines

These include crews and passes. The whole grew.

| | Before | After |
|---|---|---|
| Client | 888 | 790 |
| Gateway | 889 | 2,100 |
| Broker and formats | 241 | 660 |
| Python, TypeScript and SQLite examples | | 40 fewer, 72 fewer, 7 more |

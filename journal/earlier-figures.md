# Earlier releases' figures

[Performance](../docs/review/performance.md) has the present figures, and explains the terms. A figure in bold missed a target.

## Release 0.7.0

Its trials among 300 members are in [where the time goes](where-the-time-goes.md), and those of overload in [sound calls](sound-calls.md#the-targets). `instant-small` uploaded 70, 72 and 68 KB a call, and restores ran at 0.65 to 0.85 of 0.6.0's rate.

## Release 0.5.0

*Now* is 0.5.0, the fifth release, `3cac4e4d`, or a build that led up to it. *Before* is 0.4.0, `31ec329`. The fixes of 0.6.0 had [their own costs](cost-of-the-fixes.md).
A *roofline* is an estimate of the best that the hardware allows, with warm caches.

### Three hundred members

`trade` has 300 members around 12 hubs on three continents, with a million pairs. It offers 20,000 calls/s of 5 KB, and twice that at a cut-off, on 75 hosts of four cores. **It misses its target.**
Each trial is of a later build than the one before, and had 4.3 million calls. None met the target in all five windows. In the fourth and the sixth, some of a hub's hosts had almost no CPU to spare.
In the fifth, both gateways of one hub restarted at once. [The journal](many-members.md) has the causes.

| | First trial | Second | Third | Fourth | Fifth | Sixth | Before, with a workload of that size | Target |
|---|---|---|---|---|---|---|---|---|
| p99.9 latency in calm | 4.1 s | 4.2 s | 3.9 s | **5.4 s** | 3.9 s | 3.9 s | 4.2 s | 5 s |
| At the cut-off | **5.7 s** | **5.7 s** | 4.3 s | **Never** | 4.0 s | **7.7 s** | | 5 s |
| While every member restarts a validator | 4.3 s | **6.4 s** | **10.7 s** | **Never** | **5.02 s** | 4.3 s | Outcomes fell under 3,000 a second for a minute. | 5 s |
| While a host is silent | 4.2 s | 4.0 s | 3.9 s | **7.8 s** | 3.9 s | 3.9 s | | 5 s |
| While a host loses its disk | 4.0 s | 3.9 s | 3.9 s | **6.3 s** | 3.9 s | 3.8 s | | 5 s |
| Calls refused, expired or stalled | None | None | 0.005% | **0.16%** | 0.002% | None | 20% | 0.01% |
| CPU a call in calm | **3.2 ms** | **2.7 ms** | **2.8 ms** | **3.6 ms** | **2.9 ms** | **2.7 ms** | 4.4 ms | 2 ms |

*Never* means that over 0.1% of the window's calls were refused, expired or stalled. The fourth release's bench could restart two validators of one ledger at once, which overstates its losses.

A member that deals with ten peers costs 1.2 times the CPU and **1.5** times the private memory among 1,000 members that it does among 60. That is one trial on a busy machine, and the ratio of CPU has been anywhere from 0.95 to 1.3. The target is 1.25, and the command is `experiments/members/cost.sh`.

### On one machine

These ran on an AMD EPYC of 32 cores that ran nothing else. The two releases ran in turns, and the figures are for the calm window unless a row says otherwise.
A row with three figures has three trials, each with its own seed and cut to between 22 and 30 s. A row with one figure has one trial, for which `trade-small` ran whole and the others were cut to between 20 and 64 s.
A † marks a trial in which the machine's host kept it from its cores for much of the time. The journal has the seeds of [the first three scenarios](light-blocks.md#against-the-last-release) and of [the rest](cost-of-a-call.md#the-result).

| Scenario | Measure | Now | Before | Target | Roofline |
|---|---|---|---|---|---|
| `quiet` | Median latency | 36, 34 and 33 ms | 1,662, 1,470 and 1,449 ms | 50 ms | 10 ms |
| | Cores | **0.44, 0.40 and 0.39** | 1.42, 1.47 and 1.59 | 0.37 | 0.05 |
| | Memory | 3.1 GiB | 6.5 GiB | | |
| `trade-small` | p99.9 latency in the worst window | 3.1 s | 7.1 s | 4 s | 3.0 s |
| | CPU a call | **1,885, 1,763 and 1,733 µs** | 2,466, 1,988 and 2,172 µs | Half of Before | About 500 µs |
| | The same in a whole trial of an earlier build | **1,774 µs** | 2,670 µs | Half of Before | |
| | Written for a call, in the whole trial | **76 KB** | 106 KB | 70 KB | 55 KB |
| | Memory, with the load generator | **10.3, 10.2 and 10.3 GiB** | 16.8, 16.7 and 16.8 GiB | Half of Before | |
| | The same at the cut-off, in an earlier build | **17.9 GiB** | 30.1 GiB | 15 GiB | |
| `wide-comet-small` | Median latency | 3.03, 3.03 and 3.03 s | 3.02, 3.03 and 3.02 s | No worse | |
| | p99 latency | **4.7, 4.6 and 4.6 s** | 4.0, 4.4 and 4.0 s | No worse | |
| | CPU a call | **1,511, 1,269 and 1,369 µs** | 1,633, 1,754 and 1,557 µs | Half of Before | About 280 µs |
| `one-pair-replicated` | Median latency, at 50,000 calls/s on one pair | 1.77, 1.67 and 1.70 s | 2.13†, 1.65 and 1.72 s | No worse | |
| | CPU a call | 95, **92 and 92 µs** | 113†, 86 and 89 µs | No worse | 55 µs |
| `hub-bytes`, at 200 MB/s | Median latency | 1,069, 937 and 959 ms | 2,278†, 992 and 970 ms | No worse | |
| | CPU a call | 784, 712 and 762 µs | 1,124†, 828 and 776 µs | No worse | |
| `consortium-small` | Median latency | 2.45, 2.43 and **2.45 s** | 2.45†, 2.43 and 2.42 s | No worse | |
| | CPU a call | **216, 210 and 207 µs** | 242†, 228 and 221 µs | 0.65 of Before | 95 µs |

The fourth release was not run for the next rows.

| Scenario | Measure | Now | Before | Target | Roofline |
|---|---|---|---|---|---|
| `trade-fast` | Median latency | **553 and 518 ms** | | 500 ms | 420 ms |
| | p99.9 latency at the cut-off | 0.9 s | | 2 s | 0.8 s |
| | Cores | **13.0 and 12.1** | | 8.0 | About 3 |

[The journal](cheaper-block.md#why-the-targets-are-missed) has the profiles, and says what stands between them and these figures.

#### Three failures at 50,000 calls a second

Each row is one trial of 60 ledgers, with 4.3 million calls, or 5.9 million for a partition. [Earlier trials](faltering-workers.md#every-trial-of-the-three-failures) on machines that were short of CPU **refused up to 2.9 million calls**.

| Scenario | Served by | Catches up in | Refused | Mean excess | Before |
|---|---|---|---|---|---|
| `hot-stall-comet` | Contracts | **5.3 s** | None | **70 ms**, most likely because [a light node has one thread](cost-of-a-call.md#why-the-excess-rose) | 4.9 s, and 32 ms |
| | Workers | 6.5 s | None | **278 ms** | |
| `relay-loss-comet` | Contracts | 5.8 s | None | 55 ms | 6.5 and 9.1 s, on disturbed machines |
| | Workers | 11.6 s | None | **222 ms** | |
| `partition-comet` | Contracts | 37 s | None | 29 ms | 38 s |
| | Workers† | 46 s | None, but **2,543 stalled** | 124 ms | |

#### Restarts, workers and deals

| Scenario | Trials | Now | Before |
|---|---|---|---|
| `patch-day`: 120 ledgers each restart a validator | 1 | p99 latency is 2.6 s meanwhile, and the slowest node votes again after 3.4 s. | 6.0 to 7.9 s, and 14 to 18 s, in three trials |
| `patch-day-300`: the same with 300 ledgers | 1 | 3.0 s, and **5.3 s** against a target of 5 s. It takes 44 GiB, and 103 s to start. | |
| `back-office`: workers that wait for databases | 3 | p99.9 latency is 4.0 to 4.8 s in the worst window. | It cannot run this. |
| `worker-wait`, on a busy machine | 3 | A worker's call takes 411 to 450 ms at the median. While copies hang, p99.9 is 1.0 s. | 652 to 672 ms, and 1.7 to 1.8 s |
| `worker-backlog`, on a busy machine | 3 | It catches up in 19, 24 and 40 s, and a contract in 17, 21 and 36. The worst trial **refused 2,436 calls**. | Over 270,000 calls were still open after 210 s. |
| `deals`, cut to 16 s, on a busy machine | 3 | A deal of four legs takes 1.9 to 2.0 s on average. That is **2.3 to 2.4** times a call's latency, against a target of 2. | |
| `million-pending`, likewise | 3 | A million pending calls add nothing to other calls' latency. They add 24 to 40% to their CPU just after they were made. | |

#### A hub that parses payments

`experiments/decoding/ceiling.sh` runs `hub-payments`, with the hub's validator on four cores. Its contract [decodes](../docs/apps/contracts.md#decoding-on-all-cores) a pacs.008 for each call. In three trials it gave 25,200 to 25,800 outcomes a second when offered 26,000,
and **refused up to 4%** of them. With `Decode` at each call's turn it gave 5,700 to 6,500. [The journal](decoding-ahead.md#the-result) has each trial.

#### Overload

These ran on the same kind of machine, several at once on cores of their own. The fourth release was not run.

| Scenario | Trials | Result |
|---|---|---|
| `cpu-flood`: ten times what two cores carry | 3 | **56**, 83 and 91% of the capacity still settles, against a target of 80%. All is normal 8 to 10 s after the flood, but the first trial **refused 495 calls** later still. |
| The same, alone and on a later build | 2 | From 10 to 17 s after the flood, **18 and 31% of calls were still refused**. |
| `cpu-halved` | 3 | **64**, 84 and 99% settles, and all is normal within 7 s. |
| `long-backlog` | 3 | It catches up in 157 to 167 s. Calls in the other direction have a p99 excess of 1.2 s meanwhile. |
| `big-results` | 2 | No call is refused, and small calls' p99 latency stays at 2.0 s. |
| `dark-hub` | 2 | The hub has cleared its backlog after 6.5 and 7.8 s. Other calls' p99 latency was unchanged in one trial, and rose from 2.0 to 2.5 s in the other. |

## Releases 0.3.0 and 0.4.0

These were the latest figures of each scenario when the fourth release, `31ec329`, came out. [Performance](../docs/review/performance.md) has the present ones, and explains the terms.
A range covers three trials unless the text says otherwise. A figure in bold missed a target, and [targets](targets.md) says why. A *host* has four cores.

### On CometBFT

#### The peak

`consortium` has 60 ledgers of four validators, 300 relays, 200,000 pairs and 50,000 calls/s on 30 hosts. Thirty relays and six validators die during it.
`fast-blocks` is the same with blocks of 250 ms, and `large-sets` with 7 to 16 validators a ledger. These are of the third release. On one machine, the fourth needed a tenth more CPU a call.

| Scenario | Measure | Result | Worst window |
|---|---|---|---|
| `consortium` | Median latency | 2.52 to 2.54 s | 2.56 s |
| | p99 latency | 5.79 to 5.81 s | 5.82 s |
| | Mean excess | 52 to 60 ms | 68 ms |
| | From a block's slot to its attestation, median and p99 | 16 to 17 ms, and 35 to 36 ms | 19 and 54 ms |
| | CPU a call | **309 to 318 µs** | 353 µs |
| | Written to disks for a call | **6.5 KB** | 6.7 KB |
| `fast-blocks` | Median latency | 436 to 462 ms | 471 ms |
| | p99 latency | 768 to 780 ms | 788 ms |
| | CPU a call | **730 to 784 µs** | 813 µs |
| `large-sets` | Mean excess | 73 to 96 ms | 104 ms |
| | CPU a call | **630 to 653 µs** | 667 µs |

Some calls miss a block, so p99 excess is about one block interval. If two ledgers' slots are closer together than a delivery takes, all calls between them miss one.
With blocks of 250 ms, one host that is 90% busy can take p99 past a second.

#### The peak while machines fail

In `host-crash`, three hosts are down for 20 s, and later three come back with empty disks. On the third release, some ledgers lost two of their four validators in each trial, and stood still meanwhile.
They held 2.5 to 9.9% of all calls, for up to 37 s. The other calls had a mean excess of 52 to 66 ms, or **129 ms** in the worst window.
One trial **refused 95,468 calls**, because the busiest pair's source was among those ledgers. Nodes voted again within 18 s of their start.

These are single trials of the third release, at the peak unless they say otherwise:

| Case | Mean excess | Note |
|---|---|---|
| Three hosts lose power for 20 s, and no ledger loses its quorum | 53 ms | In the next 30 s, excess was 1.0 s at p99 and 6.0 s at most, as it is with no fault. |
| The busiest pair stalls | 53 ms | One call stalled, and 2.7% were excused. The pair caught up in 4.9 s. |
| 30 relays die, and 30 more pause | 65 ms | Up to 1.8% of deliveries are duplicates when they wake. |
| A ledger is cut off for ten minutes, at 9,000 calls/s | 38 ms | 16% of calls were excused, and 272,149 expired. The backlog cleared in 39 s. |
| Three hosts' disks do only 1,000 operations a second | 59 ms | |
| Three hosts lose a tenth of their packets | 64 ms | 0.6% of deliveries are duplicates. |
| Apps send each call at once, and do not [collect them](../docs/apps/api.md#sending-many-calls-cheaply) | 73 ms | |

#### Growth and the ceiling

| Scenario | Release | Result |
|---|---|---|
| `growth`: 200 ledgers on 80 hosts at three sites, one trial | third | 500,000 calls/s, with a mean excess of 0.3 s and a p99 latency of 6.0 s, for **about 258 µs** of CPU a call. |
| `wide-comet`: 200 ledgers that all call each other, at 50,000 calls/s on 30 hosts | third | **9,236 to 67,379 calls refused.** The rest had a mean excess of up to **410 ms**, and cost **913 to 1,034 µs**. The slowest call was **23 s** late. |
| `consortium-steps` at 400,000 calls/s, one trial | third | p99 latency 6.1 s, for 137 µs a call. **46 calls refused.** |
| The same, offered 800,000 calls/s | third | 521,160 calls/s settle, and the rest are refused. Saved calls were 3.4 s late at the median, and **22 s** at most. |
| A workload of the size of `trade`: 300 ledgers on 75 hosts, with 20,000 calls/s of 5 KB, one trial | fourth | With no fault, p99.9 latency was 4.2 s and a call cost 4.4 ms. When every member restarted a validator, outcomes **fell under 3,000 a second for a minute**. Of 6.8 million calls, **1.07 million were refused and 283,000 expired**. |

#### On one machine

| Scenario | Release, and cores | Result |
|---|---|---|
| `consortium-small` | fourth, 32 | Median latency 2.43 s, mean excess 25 to 26 ms, and 197 to 203 µs of CPU a call, in 17.6 GiB. |
| `hot-stall-comet`, with 60 ledgers and 300 relays | fourth, 32 | One call stalled, and its pair caught up in 4.9 s. Mean excess 32 to 33 ms, and 250 to 259 µs a call. |
| `relay-loss-comet`, of the same size | fourth, 32 | Caught up in 8.1 s at most, for 235 to 262 µs a call. Refusals were not recorded. |
| `partition-comet`, of the same size, one trial | fourth, 32 | Of 5.9 million calls, 263,130 expired, and the backlog cleared in 38 s. Mean excess was 25 ms, but **603 s** at most, which is about the length of the cut. |
| `fast-blocks-small` | third, 16 | Mean excess 25 to **34 ms**, and **397 to 447 µs** a call. |
| `wide-comet-small` | third, 16 | Mean excess 29 to 39 ms, and **1,365 to 1,452 µs** a call. |
| `one-pair-replicated` | third, 8 | One pair carries 50,000 calls/s, with a p99 latency of 2.2 to 2.5 s, for 66 to 73 µs a call. With twice the rate and `block_steps`, **0.6 to 1.9% are refused**. |
| `soak`: an hour of random faults on six ledgers, at 3,000 calls/s, one trial | just before the third, 8 | Of 10.8 million calls, 61 expired and 0.8% were excused. Mean excess was 32 ms, and memory stayed at 6.4 to 6.5 GiB. |
| `expired-keys`, single trials | just before the third | Once dated keys are being forgotten, a call costs **1.11 to 1.12** times the CPU. |

### On simulated ledgers

These are of the third release, with all processes on one machine of 32 cores. A simulated ledger [helps Ferry](../docs/internals/engines.md#assistance) as a real one would not.

| Scenario | Result |
|---|---|
| `peak` | p99 excess 15 to 20 ms, and **84 to 87 µs** of CPU a call. One trial **refused 10 calls**. |
| `relay-loss` | p99 excess in the worst window was 14, 29 and **1,011 ms**. |

Distance costs blocks. At three sites 80 to 200 ms apart, 5 to 10% of calls were a block or more late on the [first release](first-release-figures.md).

## Connectors and adapters

### PostgreSQL

Two of the example's banks pay each other on 8 lanes, each through one connector, with a few accounts far busier than the rest. Both databases, the ledgers and the apps share one machine with 32 cores. Blocks take 40 ms.
These figures are 0.5.0's. On 8 busy cores, 0.6.0 gave 2,000 payments a second where that one gave 3,100 to 3,400, and the same wait for a lone call.

| Benchmark | Measures | Three runs |
|---|---|---|
| `BothWays` | Payments a second each way, from 32 writers at each bank | 4,900 to 6,000 |
| `DatabaseAlone` | The same with only the app's own statements, and no connector or ledger | 5,100 to 6,600 |
| `LoneCall` | The mean wait from an insert to its notice, beyond that of the Go client and a Go worker | 6 to 9 ms |

One pair's calls take turns, and gave 4,300 a second in one run. For more, spread them over lanes.

```sh
go test ./internal/connect/postgres -run '^$' -bench BothWays -benchtime 120000x
```

### Webhooks

On one machine with 32 cores, a service that answers at once got 5,100 calls and as many outcomes a second on 8 lanes, and 9,700 on 64. Each figure is from one run.

```sh
go test ./internal/connect/webhook -run '^$' -bench BothWays -benchtime 30000x -lanes 64
```

### A Cosmos adapter

An adapter proves all that it reads. These are three trials each on 32 idle cores of an AMD EPYC, with the node on the same machine and a small store:

| Work | Time | Command |
|---|---|---|
| A header of 4, 100 or 400 equal validators | 0.14 to 0.22 ms, 1.9 to 2.5 ms, 6.4 to 8.4 ms | `go test ./chain/cosmos -run - -bench Header` |
| An empty block of one validator, with the requests for its proofs | 5.3 to 6.4 ms | `go -C cosmos test ./adapter -run - -bench Following -benchtime 30x` |
| One key | 0.24 to 0.46 ms | the same, with `-bench Reads` |
| 4,096 keys on as many pages, as for a worker's backlog on that many pairs | 200 to 245 ms | the same |

One proof covers a block's record, so calls that contracts serve cost no more for it. A call that a worker serves cost about 1 ms more of CPU, on 10,000 pairs.

# The third and fourth releases' figures

These were the latest figures of each scenario when the fourth release, `31ec329`, came out. [Performance](../docs/review/performance.md) has the present ones, and explains the terms.
A range covers three trials unless the text says otherwise. A figure in bold missed a target, and [targets](targets.md) says why. A *host* has four cores.

## On CometBFT

### The peak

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

### The peak while machines fail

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

### Growth and the ceiling

| Scenario | Release | Result |
|---|---|---|
| `growth`: 200 ledgers on 80 hosts at three sites, one trial | third | 500,000 calls/s, with a mean excess of 0.3 s and a p99 latency of 6.0 s, for **about 258 µs** of CPU a call. |
| `wide-comet`: 200 ledgers that all call each other, at 50,000 calls/s on 30 hosts | third | **9,236 to 67,379 calls refused.** The rest had a mean excess of up to **410 ms**, and cost **913 to 1,034 µs**. The slowest call was **23 s** late. |
| `consortium-steps` at 400,000 calls/s, one trial | third | p99 latency 6.1 s, for 137 µs a call. **46 calls refused.** |
| The same, offered 800,000 calls/s | third | 521,160 calls/s settle, and the rest are refused. Saved calls were 3.4 s late at the median, and **22 s** at most. |
| A workload of the size of `trade`: 300 ledgers on 75 hosts, with 20,000 calls/s of 5 KB, one trial | fourth | With no fault, p99.9 latency was 4.2 s and a call cost 4.4 ms. When every member restarted a validator, outcomes **fell under 3,000 a second for a minute**. Of 6.8 million calls, **1.07 million were refused and 283,000 expired**. |

### On one machine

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

## On simulated ledgers

These are of the third release, with all processes on one machine of 32 cores. A simulated ledger [helps Ferry](../docs/internals/engines.md#assistance) as a real one would not.

| Scenario | Result |
|---|---|
| `peak` | p99 excess 15 to 20 ms, and **84 to 87 µs** of CPU a call. One trial **refused 10 calls**. |
| `relay-loss` | p99 excess in the worst window was 14, 29 and **1,011 ms**. |

Distance costs blocks. At three sites 80 to 200 ms apart, 5 to 10% of calls were a block or more late on the [first release](first-release-figures.md).

# The first release's figures

These runs are on simulated ledgers, of builds up to the first release. The tag `baseline` is `884f57c`.
[Performance](../docs/review/performance.md) has the present figures.

Figures are from `ferry bench scenarios/NAME.toml`, with TLS, signatures, syncs and the checker on. Except
[on separate machines](#on-separate-machines), all processes and the load share one 32-core AMD EPYC virtual machine with
128 GiB. **No run on this page had a violation or an unresolved call.** [Scenarios](../docs/review/scenarios.md#the-report) defines floor,
excess and the other terms.

Four things help these figures:

- Apps hold calls for part of the time until the next planned block, as the Go client does. The wait counts as latency.
  `eager-apps`, below, is the peak without it.
- A simulated block is synced and signed up to 200 ms before its finality, and a large segment's bytes set out then.
  Its proof never leaves early.
- A simulated ledger holds a cut for up to 20 ms for a [forecast](forecasts.md) delivery. The hold delays the block's
  finality and counts as excess. A few calls make an earlier block than their floor by it, and count as on floor.
- CPU leaves out the load generator, which takes another 7 to 9 µs a call at the peak.

CometBFT has neither the second nor the third. The [API](interfaces.md#each-interface-afterwards) has its own figures.

## Against the baseline

Three runs of `6815959`, alternating with the tag `baseline`, on a machine that ran nothing else.

### `peak`: 60 ledgers, 300 relays, 200,000 pairs, 50,000 calls/s

| In the window | Target | Runs | Baseline's runs |
|---|---|---|---|
| Outcomes a second | 50,000 offered, none refused | 49,948, 49,969, 49,941 | 50,445, 49,966, 50,023 |
| On floor | 99% | 99.93%, 99.95%, 99.91% | 94.71%, 99.28%, 99.16% |
| p99 excess, ms | 50 | 25, 23, 25 | 2,124, 28, 30 |
| CPU a call, µs | 100 | 78, 82, 81 | 300, 233, 233 |
| of which ledgers, relays, gateways | | 58, 15, 8 | 103, 34, 96 |
| Steps and proof bytes a call | 3.05, 60 | 3.00, 33 | 3.00, 33 |
| Duplicate deliveries | 2% | 0 | 4.3%, 0, 0 |
| Largest ledger, MiB | 1,024 | 295, 310, 308 | 825, 742, 792 |
| Largest relay, MiB | under 64 | **64, 64, 66** | 286, 280, 274 |

The machine's host took several cores away during the baseline's first run, here and in the next table.

The relay just misses its target when the binary is run where `go build` left it, because the kernel then maps it in 2 MiB
pages. With a copy, as [deployment](../docs/operate/deployment.md) installs it, the largest relay has about 53 MiB
([why](relay-memory.md)).

### `relay-loss`: the peak, while 30 relays die and 30 more pause

The target is a p99 excess of 50 ms in each window.

| Run | p99 excess, ms: die, pause, wake | On floor | Baseline: p99 excess, ms | Baseline: on floor |
|---|---|---|---|---|
| 1 | 19, 25, 24 | 99.93%, 99.94%, 99.39% | 4,299, 15,031, 5,077 | 95.0%, 19.2%, 91.9% |
| 2 | 22, 26, 29 | 99.93%, 98.84%, 99.50% | 1,046, 998, 1,032 | 98.4%, 96.2%, 96.8% |
| 3 | 24, 21, 31 | 99.95%, 99.93%, 98.94% | 1,098, 996, 29 | 95.8%, 95.7%, 99.4% |

No call was over 6.4 s late. CPU was 75 to 86 µs a call, and duplicates 1.3% in `wake` and under 0.1% in the others.

**Not every window will meet the target.** This seed sometimes brings the hot ledger more steps than a block holds, and a
window with several such blocks has a p99 of one or two seconds, with or without faults. [A model](forecasts.md)
puts that at 3% of windows; it was one in 18 on separate machines.

The figures also follow the machine's host. While that was slower, two runs of `a8a624a` gave 23, 24 and 29 ms at 107 to 116 µs,
and **97, 58** and 31 ms at up to 146 µs while 2 to 7 cores were taken away. Between them, `6815959` gave 18, 23 and 24 ms at 111 to 115 µs.

### `stress`: 250,000 calls/s

| In the window | Target | Runs | Baseline's runs |
|---|---|---|---|
| Outcomes a second | 250,000 offered, none refused | 246,834, 247,545, 251,262 | 116,696, 247,489, 251,263 |
| p99 excess, ms | 2,000 | 99, 76, 87 | refusals, 2,140, 2,024 |
| CPU a call, µs | | 42, 39, 40 | 130, 87, 86 |
| Largest ledger, MiB | | 524, 512, 509 | 1,297, 1,444, 1,506 |

## The ceiling

`ceiling` raises the rate in steps. Three runs of the same build:

| Offered | Outcomes/s | p99 excess | Refused | All memory, GiB |
|---|---|---|---|---|
| 400,000 | 396,523; 399,231; 398,982 | 86, 87, 93 ms | none | 46 |
| 500,000 | 494,983; 495,610; 494,602 | 1.1, 2.0, 0.9 s | none | 50 |
| 700,000 | 546,778; 469,473; 575,985 | refusals | 14%, 22%, 4% | 55 to 56 |

Past the ceiling Ferry refuses the excess, and no ledger passes 730 MiB. Ten seconds after the load fell, it still refused up to
1.1% of calls. The limit here is the one disk that all 60 ledgers share, since a call writes about 1.4 KB. In six runs of slightly
earlier builds, the last step settled as few as 243,000 a second; see [the journal](overload.md#still-open).

## Other shapes

One run each on 26 of the cores, of a copied binary. The build is `6815959`, or its parent for `hot-stall` and `partition`.
Single runs' CPU varies by a quarter with the machine's host.

| Scenario | Outcomes/s | On floor | p99 excess | CPU a call | Note |
|---|---|---|---|---|---|
| `hot-stall` | 49,967 | 99.9% | 18 ms | 80 µs | The hot pair caught up in 5.3 s. |
| `eager-apps` | 50,030 | 99.9% | 19 ms | 82 µs | Gateways take 15 µs. |
| `ten-relays` | 49,736 | 99.96% | 22 ms | 79 µs | |
| `hubs` | 50,030 | 99.9% | 23 ms | 98 µs | A second run had 85 µs. |
| `moving-hot-spots` | 52,004 | 99.95% | 24 ms | 96 µs | |
| `slow-relays` | | 99.7% or more | 24, 21 ms | 88 to 92 µs | While relays lag, 3.2 and 3.6% of deliveries are duplicates. |
| `many-validators` | 49,966 | 98.9% | 51 ms | 216 µs | 100 validators on each ledger. A second run had 38 ms and 191 µs. Checking headers is half of the ledgers' CPU. |
| `many-pairs` | 50,022 | 99.5% | 26 ms | 90 µs | 2,000,000 pairs. |
| `long-history`, after 44 million calls | 49,993 | 99.96% | 21 ms | 96 µs | 87 µs before them. The killed hot ledger's calls had all settled 5.8 s after it was started again. |
| `small-blocks` | 3,199 | 99.8% | 4 ms | 192 µs | 8.6 s while a burst overfills the blocks. |
| `one-pair` | 99,984 | 99.9% | 713 ms | 26 µs | In order, none refused. The source takes 911 MiB. [Other runs](large-blocks.md) had 96% on floor. |
| `idle` | | | | | 0.72 cores in all. |

In `partition`, 900,000 calls wait out a ten-minute cut, and 266,790 expire. Other calls keep a p99 excess of 14 ms during
the cut and 15 ms while it drains. The backlog clears in 39.3 s; the cut-off bank's spare capacity allows about 40 s.

In `far-relays`, each relay's round trip to the ledgers is 80 ms and then 200 ms. The floor assumes none, so 85% and 64% of
calls are on it. Duplicates stay under 0.2%, with three relays paused too.

## On separate machines

These runs used [`ferry bench join`](../docs/review/scenarios.md#on-separate-machines) on 30 AMD EPYC virtual machines with 4 GiB a core:
28 with two cores, one with four, and the leader with eight. Traffic went through tunnels that took 4 to 5 of the hosts'
cores at the peak, beside Ferry's 4.3. Clocks were kept by NTP. [The journal](separate-machines.md) has the analysis.

### Close together

Round trips were 1.2 to 2.6 ms, and clocks agreed within 0.4 ms. `peak` settled 50,065 calls/s with 99.93% on floor, a p99
excess of 29 ms, no duplicates and 87 µs of CPU a call (`7a049f4`). `relay-loss` settled 49,431 to 50,920 calls/s in each window,
and refused none:

| Build | p99 excess, ms: die, pause, wake | On floor | Duplicates in `wake` |
|---|---|---|---|
| `7a049f4` | 38, 26, 24 | 99.25%, 99.94%, 99.94% | 1.4% |
| | 24, 30, 31 | 99.22%, 99.08%, 99.95% | 1.3% |
| | 32, 29, 31 | 99.93%, 99.92%, 99.51% | 1.5% |
| `79fee9c` | **2,040,** 31, 35 | 98.26%, 99.88%, 99.95% | 1.4% |
| | 30, 28, 32 | 99.19%, 99.68%, 99.35% | 1.3% |
| | 36, 30, 34 | 99.46%, 99.90%, 99.93% | 1.4% |

In the missed window, 10,105 calls missed their first block, before any relay had them, and 280 missed a later one.

### Three sites

The sites were 80, 140 and 200 ms apart. The floor allows nothing for distance, so even a perfect carrier would leave 5% of
`peak`'s calls, and 8% of `relay-loss`'s, a block or more late. The last column is the excess over a floor that allows the
direct delay, for the calls of seconds 20 to 75. Every window settled 48,460 to 50,504 calls/s, and no call was refused.

| Scenario | `site` in the network file | Clocks within | On floor | p99 excess | Duplicates | p99 over the direct delay |
|---|---|---|---|---|---|---|
| `peak` | yes | 0.3 ms | 94.5% | 2.1 s | 0.01% | 28 ms |
| | yes | 6.7 ms | 94.4% | 2.1 s | 0.02% | 28 ms |
| | no | 1.7 ms | 91.1% | 2.2 s | 1.7% | 1,966 ms |
| `relay-loss` | yes | 0.3 ms | 90.3%, 90.1%, 89.2% | 2.1 to 2.2 s | 0.04%, 0.05%, **2.2%** | 30 ms |
| | yes | 9.4 ms | 92.3%, 89.8%, 93.6% | 2.1 to 2.2 s | 0.02%, 0.03%, **2.1%** | 33 ms |
| | no | 4.3 ms | 87.4%, 87.4%, 87.7% | 2.1 to 2.3 s | 2.0%, 1.6%, **2.9%** | 1,943 ms |

The first row of each is of `140a378`, and the others of `2fe77b4`. Without sites, 40% of hops have an owner in neither
ledger's site, and nearer standbys race it.

### From a quarter of the hosts to all

`scale-8`, `scale-16` and `scale-30` raise even traffic on 60 ledgers and 300 relays in steps. A step counts if nothing is
refused and p99 excess is under 2 s. One run each, of `fb00340`, which lacks the present overload control. The 8 and the 16
are two-core hosts, with the leader apart.

| Hosts | Highest step | Its p99 excess | Its duplicates | CPU a call | The next step |
|---|---|---|---|---|---|
| 8 | 45,000/s | 1.1 s | 3.1% | 116 µs | 60,000: 51,377/s, refusals |
| 16 | 220,000/s | 1.1 s | 2.1% | 55 µs | 260,000: 257,888/s, p99 2.3 s |
| 30 | 450,000/s | 1.7 s | 3.9% | 44 µs | 550,000: 493,791/s, refusals |

Eight hosts are held back by the fixed cost of 3,540 busy routes, which takes about half of their cores. Their first step,
15,000/s just after the start, had a p99 of 4.4 s. In a run that began at 60,000/s they refused calls at every step, and up
to 24% of deliveries were duplicates.

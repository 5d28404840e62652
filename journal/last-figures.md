# The figures of 0.8.0

Every trial that was run for the manual's present figures is here, each with a new seed. **None broke a promise or left a call unresolved.** A figure in bold is a miss.

## The questions for many hosts

Both were written down before their hosts were started.

1. `partition-comet` refused 17,333 calls on one overloaded machine. **Does it pass on hosts that have the cores, and refuse or stall no sound call, with contracts and with workers?** Each takes ten hosts of eight cores.
2. `instant` last ran at full size before validators compared results. **What are its figures now?** One machine holds an eighth of its members, so that takes the 88 hosts of [the earlier trials](hub-at-full-size.md).

## Fifty thousand calls a second

Each trial had 4.3 million calls, 60 simulated ledgers and 300 relays, on one AMD EPYC of 32 cores that ran nothing else. The builds ran in turns. `d3d813ff` is 0.7.0.
No call expired. None stalled but the one that `hot-stall` plants. *Stolen* is the CPU time that the machine's host withheld, of about 4,000 s in a trial.

| Scenario and seeds | Build | Refused | p50, ms | p99.9, ms | CPU a call, µs | Most memory, MiB | Stolen, s |
|---|---|---|---|---|---|---|---|
| `relay-loss`, 100501 to 100503 | `d3d813ff` | 0, 0, 0 | 4,212, 4,226, 4,206 | 15,099, 15,219, 15,933 | 109, 95, 98 | 38,727 to 38,815 | 7, 1, 1 |
| | `a25fe3d8` | 0, 0, 0 | 4,194, 4,233, 4,205 | 15,103, 15,256, 15,514 | 100, 99, 98 | 40,120 to 40,162 | 5, 8, 2 |
| `hot-stall`, 100511 to 100513 | `d3d813ff` | 0, 0, 0 | 4,317, 4,276, 4,272 | 15,220, 15,242, 15,164 | 103, 94, 97 | 39,918 to 39,938 | 7, 8, 1 |
| | `a25fe3d8` | 0, 0, 0 | 4,298, 4,272, 4,284 | 15,224, 15,162, 15,138 | 101, 103, 103 | 41,370 to 41,415 | 8, 11, 9 |
| `relay-loss` with workers, 100521 to 100523 | `d3d813ff` | **9,728, 729, 50** | 5,732, 5,698, 5,195 | Never, 19,971, 20,300 | 328, 321, 319 | 42,293 to 42,693 | 216, 281, 106 |
| | `a25fe3d8` | 0, 0, 0 | 5,256, 5,209, 5,025 | 18,998, 19,652, 20,108 | 314, 319, 313 | 44,045 to 44,143 | 133, 138, 80 |
| `hot-stall` with workers, 100401 to 100403 | `d3d813ff` | 0, 0, 0 | 4,952, 5,005, 4,989 | 19,945, 19,771, 18,534 | 309, 310, 306 | 43,561 to 43,598 | 3, 13, 32 |
| | `2bbc5459` | 0, 0, 0 | 4,947, 5,059, 4,995 | 20,039, 19,848, 18,506 | 307, 314, 302 | 45,388 to 45,557 | 19, 52, 26 |

All six trials of `relay-loss` with workers were disturbed, and 0.7.0's the more. So neither its refusals nor its later median are shown to be the build's doing, though it also refused calls with 106 s stolen, where the new build refused none with 138.
Speed and CPU are otherwise unchanged, and memory has grown by 4%. From 30 to 90 s, `a25fe3d8` heard 49,983 to 50,513 outcomes a second. With contracts a call's mean excess over its floor was 18 to 20 ms.

The later `2b36e8e8`, which has [a change to admission](#a-payment-run), then ran each once on another such machine, with no other build beside it. No call expired, and only the planted one stalled with contracts.

| Scenario and seed | Refused | Stalled | p50, p99.9, ms | Outcomes a second | CPU a call, µs | Stolen, s |
|---|---|---|---|---|---|---|
| `relay-loss`, 100571 | 0 | 0 | 4,193, 15,033 | 50,008 | 109 | 2 |
| `hot-stall`, 100572 | 0 | 1 | 4,321, 15,085 | 50,053 | 137 | 422 |
| `relay-loss` with workers, 100573 | **531,419** | 0 | 12,479, never | **44,475** | 410 | 753 |
| `hot-stall` with workers, 100574 | **337,295** | 0 | 10,054, never | **45,645** | 359 | 686 |

**With workers it missed,** on a machine that lost a sixth of its time. That is over twice what any trial above lost, and workers nearly fill these cores. The refusals were of slow workers and overloaded ledgers.
These trials cannot say how many of them the change to admission added. In the last, the planted call did not stall. It may have been among the refused, which was not checked.

To tell the machine from the change, `relay-loss` with workers ran once more with seed 100573 on a third machine, first on `2bbc5459` and then on `2b36e8e8`. They had 49 and 10 s stolen, and **neither refused, expired or stalled a call.**
Their p50 was 4,977 and 4,819 ms, and their p99.9 19,629 and 19,430. So the later build carries that load where it has the cores. The miss above stands, and no build from before the change ran on so starved a machine.

## One hub

`full-hub` ran in the same turns, with seeds 100531 to 100533 and at most 3 s stolen. `d3d813ff` had `narrow-bucket.patch`. No call expired or stalled.

| | `d3d813ff` | `a25fe3d8` |
|---|---|---|
| p99.9 at 7 MB/s, s | 0.94, 0.93, 0.93 | 0.87, 0.87, 0.87 |
| At 14 MB/s and a manifest | **7.3, 6.1, 8.9** | 0.89, 0.92, 0.92 |
| At 27 MB/s | **Never, 33, 52** | 0.91, 0.90, 0.90 |
| At 40 MB/s | **Never** | 0.92, 0.92, 0.92 |
| Calls refused | **69,047, 10,192, 31,778** | 0, 0, 0 |
| Uploaded a call, KB | 39.8, 39.6, 41.7 | 4.8, 4.8, 4.8 |
| CPU a call, ms | 1.03, 1.03, 1.03 | 0.83, 0.87, 0.88 |

## A payment run

`49c99767` came after `a25fe3d8`, and has an overloaded peer's calls refused sooner. To see whether it brought false refusals back, `payment-run` ran with seeds 100561 to 100566, and the builds in turns.
Two trials ran at a time on that kind of machine, each held to four cores of its own, and at most 0.1 s was stolen. **No call was refused, expired or stalled in any of the twelve.**

| | `2bbc5459`, before it | `284da9b7`, after it |
|---|---|---|
| p50, s | 1.78, 1.78, 1.56, 1.54, 1.62, 1.58 | 1.58, 1.56, 1.55, 1.59, 1.63, 1.60 |
| p99.9, s | 5.3, 4.3, 3.7, 3.4, 3.4, 4.3 | 3.7, 3.3, 4.3, 3.5, 3.6, 4.4 |

## The partition

This is `partition-comet` on `3ab6d198`, once with contracts and once with workers. Each had ten AMD EPYC hosts of eight cores at one site, and a bucket for each ledger. The reports are in `experiments/members`.
**No call between sound ledgers was refused, expired or stalled,** and no promise was broken.

| | Contracts | Workers |
|---|---|---|
| Seed | 100541 | 100542 |
| Calls | 5,942,382 | 5,938,192 |
| Refused, expired and stalled, all to or from the two ledgers that were cut off | 10, 282,648, 0 | 15, 278,551, **2,542** |
| Clear calls' p50, p99, p99.9, ms | 2,733, 5,824, 6,025 | 2,877, 6,001, 7,999 |
| The bank and the port catch up in, s | 39, 16 | 44, 15 |
| CPU a call, ms | 1.09 | 1.48 |
| Stolen: the hosts' mean, and the most | 9%, 21% | 10%, 20% |
| The hosts were idle | 70% | 60% |

The expiries are the scenario's purpose: most of its timeouts are shorter than the cut. **The stalls are a miss,** since those workers were sound. The count is 0.5.0's [2,543](earlier-figures.md#three-failures-at-50000-calls-a-second) again.
It fits the known issue by which a worker's calls that are about to expire end as `stalled`, but the calls were not traced. An earlier build had refused 17,333 calls on one machine that other programs overloaded.

## Three hundred members

This is `3ab6d198` with seed 100551, once, on 75 AMD EPYC hosts of eight cores, 12 more for the hubs' buckets, and one that checks. The hypervisors stole 12% of the 75 hosts' time, and the clocks agreed within 3 ms.
It made 4,308,279 calls and broke no promise. None was refused, expired or stalled, and 99.81% were heard within 2.5 s. **It missed the target while patching,** and met it in the other four windows, in two of them narrowly.

[The limit](where-the-time-goes.md#the-limit) is 372 ms at the median and 624 at p99.9, or 656 and 1,084 with the pace. In calm the median call took 2.2 times the limit, or 1.3 times that with the pace.
A call took 7.8 ms of CPU and uploaded 25 KB. The two [earlier trials](hub-at-full-size.md) with this placement took 7.2 and 8.3 ms, so no cost of comparing results shows. They had other hosts and seeds, so the better cut-off is not shown to be Ferry's gain.
`experiments/members/where.py` printed the tables, and the report is beside it.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 836, 1,472, 1,983 | 842, 1,663, 2,452 | 898, 2,447, 4,914 | 839, 1,574, 2,339 | 840, 1,495, 1,959 |
| heard within 2.5 s | 99.98% | 99.92% | 99.06% | 99.92% | 99.99% |
| refused, expired, stalled | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 113, 316, 244 | 114, 401, 625 | 122, 507, 469 | 116, 347, 307 | 116, 318, 228 |
| saved: cut to attested | 105, 264, 212 | 104, 290, 231 | 114, 547, 533 | 102, 325, 261 | 103, 286, 198 |
| carried, to the destination's cut | 157, 363, 296 | 159, 357, 213 | 162, 518, 328 | 157, 360, 269 | 158, 360, 216 |
| arrived, to the cut with a worker's vote | 0, 401, 265 | 0, 402, 223 | 0, 613, 859 | 0, 414, 302 | 0, 442, 407 |
| decided: cut to attested | 106, 260, 181 | 106, 268, 186 | 114, 480, 290 | 102, 295, 168 | 104, 277, 167 |
| carried back, to the source's cut | 158, 350, 317 | 160, 356, 207 | 163, 542, 478 | 159, 360, 331 | 159, 373, 257 |
| settled: cut to attested | 103, 252, 178 | 103, 277, 231 | 112, 525, 492 | 101, 308, 244 | 102, 270, 197 |
| told to the app | 2, 59, 12 | 3, 95, 78 | 3, 68, 15 | 3, 65, 12 | 3, 75, 25 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 109, 131, 409 | 109, 128, 559 | 116, 188, 458 | 112, 146, 271 | 112, 133, 207 |
| saved: cut to attested | 103, 142, 290 | 101, 129, 256 | 116, 218, 591 | 105, 162, 298 | 103, 162, 249 |
| carried, to the destination's cut | 165, 195, 231 | 170, 194, 228 | 179, 233, 478 | 166, 201, 297 | 170, 202, 246 |
| arrived, to the cut with a worker's vote | 0, 153, 271 | 0, 155, 451 | 0, 184, 607 | 0, 159, 302 | 0, 154, 338 |
| decided: cut to attested | 103, 142, 220 | 101, 131, 264 | 116, 221, 566 | 104, 162, 297 | 103, 161, 247 |
| carried back, to the source's cut | 163, 187, 267 | 165, 187, 245 | 172, 220, 462 | 166, 190, 278 | 166, 196, 234 |
| settled: cut to attested | 101, 139, 198 | 99, 127, 264 | 113, 195, 586 | 101, 161, 284 | 101, 159, 243 |
| told to the app | 1, 8, 41 | 2, 9, 67 | 3, 10, 79 | 2, 11, 42 | 2, 9, 56 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 16.9, 37.6, 217.7 | 15.6, 34.7, 220.9 | 24.2, 66.2, 418.4 | 17.0, 57.1, 395.3 | 17.8, 50.9, 416.7 |
| executing, ms | 1.6, 10.0, 116.2 | 2.2, 14.6, 132.0 | 2.1, 16.0, 191.6 | 1.7, 14.6, 114.9 | 1.8, 15.2, 184.5 |
| copying to the archive, ms | 70.7, 99.9, 176.2 | 69.2, 96.4, 173.2 | 76.4, 128.3, 2,909.4 | 68.9, 115.6, 593.1 | 70.7, 117.0, 204.9 |
| stored to attested, ms | 77.3, 100.5, 158.4 | 76.1, 94.6, 136.7 | 82.9, 119.6, 387.7 | 76.5, 120.6, 573.6 | 78.0, 111.7, 177.2 |
| a thread's wait for its turn, ms | 0.1, 0.7, 2.2 | 0.1, 0.6, 1.8 | 0.2, 0.9, 6.1 | 0.1, 1.1, 3.6 | 0.1, 0.9, 2.3 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 21.2, 26.8, 41.8 | 26.2, 31.6, 48.2 | 23.7, 28.5, 44.6 | 21.7, 25.7, 42.5 | 23.1, 26.9, 41.3 |
| in system calls, % | 17.0, 19.3, 26.0 | 19.0, 22.0, 30.0 | 17.6, 20.1, 26.6 | 16.0, 18.4, 25.4 | 17.0, 19.2, 25.1 |
| in interrupts, % | 3.2, 3.6, 4.0 | 3.4, 3.8, 4.3 | 3.2, 3.5, 4.0 | 3.2, 3.5, 4.1 | 3.2, 3.5, 3.9 |
| stolen, % | 8.4, 34.0, 56.3 | 3.9, 23.9, 48.4 | 10.0, 32.5, 67.3 | 4.1, 42.9, 66.0 | 8.9, 36.4, 58.0 |
| idle for the disk, % | 1.4, 2.0, 2.8 | 1.3, 1.8, 2.2 | 1.4, 2.1, 3.3 | 1.3, 2.2, 4.1 | 1.4, 2.0, 4.1 |
| idle, % | 44.9, 58.3, 67.3 | 43.2, 53.8, 61.3 | 43.2, 52.5, 55.7 | 50.6, 60.2, 71.3 | 45.0, 54.2, 62.0 |
| used by the network's processes, % | 26.5, 33.5, 47.4 | 31.1, 36.7, 53.1 | 29.0, 33.6, 49.5 | 25.9, 33.4, 46.4 | 27.0, 31.8, 45.7 |
| used by the load and buckets, % | 4.8, 6.6, 7.7 | 5.3, 7.3, 8.9 | 4.9, 6.7, 8.3 | 4.8, 6.4, 7.9 | 5.1, 7.0, 8.6 |
| some thread waits for a core, % | 21.5, 46.6, 58.0 | 27.4, 46.7, 65.5 | 26.2, 52.7, 65.4 | 18.4, 51.9, 64.2 | 23.1, 48.8, 62.8 |
| some thread waits for the disk, % | 3.5, 9.7, 22.2 | 3.0, 8.0, 15.8 | 3.7, 11.1, 23.3 | 2.6, 15.6, 25.1 | 3.3, 11.6, 21.1 |
| the disk is busy, % | 22.2, 40.2, 64.3 | 20.3, 38.4, 53.7 | 22.5, 45.7, 69.8 | 17.7, 55.3, 70.6 | 21.0, 43.0, 63.8 |
| sent, MB/s | 25.1, 38.2, 49.3 | 41.3, 65.9, 83.7 | 29.5, 47.8, 57.4 | 27.4, 49.0, 69.6 | 29.9, 50.7, 66.1 |
| segments sent again, % | 0.0, 0.0, 0.3 | 0.0, 0.0, 0.1 | 0.0, 0.1, 0.5 | 0.0, 0.1, 0.2 | 0.0, 0.1, 0.2 |
| a bucket's request over its delay, ms | 1.1, 2.8, 6.6 | 1.1, 2.8, 6.8 | 1.1, 3.1, 22.1 | 0.9, 3.5, 12.2 | 1.0, 3.2, 7.0 |
| the latest sample, ms | 2.7, 18.6, 69.5 | 2.8, 16.0, 64.7 | 4.7, 37.3, 370.3 | 2.1, 26.7, 90.0 | 3.9, 25.0, 131.7 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 9% | 71% | 55% | 8% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 1% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 97% | 90% | 29% | 44% | 90% |
| none of these | 2% | 1% | 0% | 0% | 1% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 3; 576, 633, 633 | 3,568; 753, 1,103, 1,290 | 348; 660, 962, 1,103 | 3,454; 816, 1,165, 1,288 | 6; 529, 874, 874 |
| under 10% | 974; 673, 1,111, 2,215 | 22,357; 742, 1,091, 1,248 | 4,462; 732, 1,207, 1,646 | 12,494; 796, 1,148, 1,304 | 2,136; 664, 1,010, 1,080 |
| under 20% | 8,150; 733, 1,114, 1,624 | 117,274; 793, 1,256, 1,503 | 21,221; 778, 1,300, 1,680 | 21,419; 761, 1,165, 1,516 | 40,196; 731, 1,098, 1,303 |
| under 40% | 167,775; 800, 1,233, 1,532 | 401,336; 836, 1,330, 1,639 | 191,122; 824, 1,719, 2,373 | 52,361; 781, 1,233, 1,590 | 190,150; 796, 1,216, 1,372 |
| more | 222,984; 872, 1,587, 2,101 | 473,618; 868, 1,871, 2,643 | 503,107; 950, 2,755, 5,363 | 509,033; 850, 1,610, 2,466 | 627,163; 863, 1,551, 2,046 |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 18.7, 21.8, 61.9 | node70 |
| nodes voted again after patching | 1.4, 2.3, 90.9 | hub-9.node1 |
| nodes voted again after lost-host | 10.5, 12.1, 13.4 | hub-3.node4 |
| ledgers drained | 0.8, 1.1, 1.3 | member-36 |

### Why the last were last

- **Late calls: a fault and a slower machine.** Of about 6,700 late calls while patching, 99% met a host with 40% or more stolen. Nearly a third waited longest for one member, and a sixth for `hub-9`. The hubs' blocks took 101 ms and 10 more a MB, and the largest had 9 MB.
- **A validator of `hub-9` took 91 s to vote again,** though it had kept its disk. Its host had 64% stolen and was 6% idle meanwhile, and it began to copy from its siblings three times. The earlier trials' last nodes took 4 and 6 s.
- **The lost host's nodes took 10.5 s to vote at the median,** against 4.0 and 4.4 s before. That was not traced, and nor was the one host that took 62 s to start.
- One of those nodes, back with an empty disk, once could not write a checkpoint, since it lacked 108 earlier blocks. That was not traced either.

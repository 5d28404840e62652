# Where the time goes in `instant`

## The question

[The first trial](instant.md) at full size missed 4.38% of its calls, and could not tell Ferry's own delays from the time that its hosts' hypervisors stole.
One machine of 32 cores holds an eighth of the members, with no real round trips, and its cut-off [fills it](cut-off.md).

**Among 300 members on three continents, in which phase do the typical call and the slowest 1% wait, what are the machines doing meanwhile, and how much of the tail is left where little is stolen?**

Ferry took 156 cores on average in that trial, and hosts of four cores were full in earlier ones. So the smallest cluster that answers this is the scenario's 75 hosts with eight cores each, and one of four that only checks.

## The hosts

They were AMD EPYC virtual machines with 32 GiB, 25 on each continent, with round trips of 85, 170 and 210 ms and 0.01% of packets lost between continents. A round trip within one took 2 ms.
Each ledger's nodes, gateways, workers and bucket were at one site, so a host ran 16 or 17 nodes, 8 gateways and 2 relays. Their traffic went through tunnels that used their own cores, and speeds differ between hosts by up to a factor of two.
The clocks were set once beforehand, and agreed within 4 ms. About 20 processes were profiled in calm.

## The limit

A block needs four trips of 1 ms, two syncs of 1 ms, and then two requests in turn to a bucket that takes 15 to 40 ms, by a quorum of its validators. That is about 70 ms.
A call needs three blocks, its route's round trip, two trips to its gateway, and a worker's 20 to 200 ms if it has one. Computing and sending count as nothing: at the cut-off Ferry has 600 cores for 180 cores' work.
`experiments/members/where.py` draws those for the trial's own calls, and prints the tables from the bench's report, whose [terms](../docs/review/scenarios.md#where-the-time-goes) they use. The trials' reports are beside it.

| The limit, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| With each block cut at once | 372 | 596 | 623 |
| With a wait of up to 200 ms for each of the three, as the pace asks | 656 | 987 | 1,083 |

## The first table

This is `6126bf9c` with seed 90301, once. It made 4,311,607 calls and broke no promise. **It missed the target in every window,** and 0.62% of its calls were refused, expired or stalled. The hypervisors stole 18% of the hosts' time.
In calm the median call took 3.0 times the limit, or 1.7 times that with the pace. "Never" means that too many calls were missed for that quantile.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 1,109, 2,435, 3,844 | 2,102, never, never | 1,210, 3,173, 4,813 | 1,079, 6,141, 10,353 | 1,153, 3,126, 10,834 |
| heard within 2.5 s | 99.16% | 59.65% | 97.05% | 96.55% | 97.75% |
| refused, expired, stalled | 81, 0, 0 | 24,473, 829, 323 | 36, 0, 0 | 23, 219, 199 | 187, 0, 0 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 149, 595, 462 | 201, 2,524, 1,044 | 158, 689, 518 | 146, 705, 867 | 153, 645, 1,602 |
| saved: cut to attested | 125, 417, 283 | 181, 2,516, 2,249 | 142, 677, 688 | 120, 1,540, 1,394 | 137, 617, 507 |
| carried, to the destination's cut | 190, 649, 468 | 292, 2,988, 4,825 | 192, 761, 559 | 181, 927, 467 | 188, 621, 258 |
| arrived, to the cut with a worker's vote | 0, 782, 554 | 0, 3,309, 1,456 | 0, 908, 504 | 0, 912, 1,968 | 0, 831, 584 |
| decided: cut to attested | 138, 436, 202 | 292, 3,135, 979 | 163, 790, 511 | 133, 1,578, 537 | 153, 709, 330 |
| carried back, to the source's cut | 188, 635, 540 | 262, 1,904, 1,383 | 189, 666, 527 | 179, 872, 1,017 | 188, 600, 363 |
| settled: cut to attested | 123, 415, 292 | 176, 2,451, 1,171 | 140, 673, 571 | 118, 1,137, 1,220 | 134, 639, 589 |
| told to the app | 3, 137, 112 | 5, 507, 153 | 4, 169, 37 | 3, 245, 235 | 3, 178, 1,388 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 168, 223, 554 | 195, 273, 1,057 | 170, 243, 440 | 150, 227, 598 | 159, 238, 2,723 |
| saved: cut to attested | 114, 180, 461 | 147, 242, 1,769 | 130, 223, 508 | 112, 166, 929 | 123, 182, 1,269 |
| carried, to the destination's cut | 223, 282, 455 | 278, 366, 1,548 | 209, 275, 459 | 191, 258, 562 | 208, 269, 825 |
| arrived, to the cut with a worker's vote | 0, 191, 793 | 0, 246, 639 | 0, 199, 355 | 0, 177, 658 | 0, 191, 1,066 |
| decided: cut to attested | 113, 180, 442 | 146, 236, 1,761 | 130, 221, 510 | 112, 161, 856 | 122, 181, 1,219 |
| carried back, to the source's cut | 225, 283, 359 | 273, 343, 1,191 | 208, 275, 372 | 193, 261, 625 | 204, 263, 806 |
| settled: cut to attested | 112, 176, 433 | 141, 231, 1,382 | 127, 216, 471 | 109, 157, 783 | 120, 174, 1,082 |
| told to the app | 2, 12, 240 | 3, 15, 315 | 3, 16, 114 | 2, 10, 160 | 3, 11, 2,672 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 20.2, 55.1, 1,922.8 | 29.5, 94.1, 2,878.7 | 28.1, 68.6, 505.1 | 18.6, 48.2, 2,881.9 | 22.7, 43.1, 1,945.7 |
| executing, ms | 2.1, 16.0, 4,392.9 | 4.0, 16.5, 607.4 | 2.5, 10.3, 1,915.4 | 2.0, 12.2, 654.0 | 2.4, 9.5, 344.8 |
| copying to the archive, ms | 74.0, 124.7, 991.5 | 91.0, 179.1, 702.4 | 84.1, 136.2, 948.3 | 73.1, 131.8, 592.9 | 79.6, 119.1, 689.6 |
| stored to attested, ms | 81.1, 125.4, 352.5 | 96.1, 163.1, 512.1 | 86.5, 122.1, 255.4 | 81.5, 117.4, 743.3 | 87.9, 117.2, 738.1 |
| a thread's wait for its turn, ms | 0.2, 1.0, 4.4 | 0.3, 0.8, 2.4 | 0.2, 0.6, 2.6 | 0.1, 0.7, 2.6 | 0.2, 0.6, 7.8 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 20.7, 26.5, 32.9 | 23.6, 30.5, 38.9 | 23.5, 29.3, 35.0 | 21.8, 27.6, 32.5 | 21.2, 26.2, 29.9 |
| in system calls, % | 17.9, 21.2, 23.2 | 19.2, 24.5, 26.8 | 18.5, 21.5, 23.6 | 17.0, 19.8, 23.0 | 17.4, 19.8, 21.7 |
| in interrupts, % | 3.2, 3.6, 4.0 | 3.5, 3.9, 4.2 | 3.3, 3.8, 4.2 | 3.2, 3.7, 4.2 | 3.3, 3.6, 4.1 |
| stolen, % | 12.9, 41.8, 54.2 | 17.0, 32.6, 53.5 | 14.2, 33.0, 56.4 | 9.9, 38.5, 58.0 | 18.3, 33.7, 66.9 |
| idle for the disk, % | 1.4, 2.0, 6.7 | 1.4, 1.8, 4.0 | 1.5, 2.1, 6.7 | 1.4, 2.0, 3.7 | 1.4, 2.0, 4.4 |
| idle, % | 40.5, 58.0, 69.6 | 33.8, 45.5, 57.0 | 37.0, 50.3, 60.2 | 43.7, 58.1, 80.9 | 36.4, 52.3, 62.8 |
| used by the network's processes, % | 26.4, 35.2, 38.8 | 30.3, 37.3, 42.8 | 28.5, 35.3, 38.6 | 25.9, 33.0, 37.5 | 26.6, 32.5, 35.7 |
| used by the load and buckets, % | 5.7, 8.9, 11.1 | 6.2, 10.2, 13.3 | 5.7, 8.6, 13.1 | 5.4, 7.9, 12.0 | 5.6, 7.9, 10.4 |
| some thread waits for a core, % | 25.3, 50.2, 70.0 | 33.6, 47.8, 62.5 | 29.8, 45.3, 65.2 | 23.9, 44.8, 66.0 | 29.3, 42.9, 67.0 |
| some thread waits for the disk, % | 3.8, 11.5, 17.9 | 4.4, 9.2, 14.3 | 4.3, 9.8, 15.4 | 3.4, 11.3, 17.4 | 5.2, 8.7, 19.6 |
| the disk is busy, % | 22.6, 49.3, 57.7 | 25.9, 39.8, 56.4 | 25.3, 37.1, 53.5 | 20.8, 42.9, 58.2 | 26.3, 38.6, 66.9 |
| sent, MB/s | 43.2, 55.0, 78.1 | 69.8, 94.0, 127.6 | 49.1, 115.0, 126.0 | 47.0, 99.9, 129.1 | 46.6, 91.9, 118.2 |
| segments sent again, % | 0.0, 0.1, 0.8 | 0.0, 0.1, 0.3 | 0.0, 0.0, 0.3 | 0.0, 0.0, 0.4 | 0.0, 0.0, 1.4 |
| a bucket's request over its delay, ms | 1.7, 5.3, 27.1 | 2.4, 10.9, 15.8 | 1.5, 5.3, 10.3 | 1.4, 3.9, 10.2 | 1.6, 3.7, 63.0 |
| the latest sample, ms | 2.8, 15.2, 118.6 | 7.5, 35.9, 358.5 | 5.6, 22.6, 1,295.7 | 3.2, 15.0, 71.0 | 7.0, 22.1, 230.3 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 58% | 94% | 100% | 3% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 0% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 100% | 42% | 6% | 0% | 97% |
| none of these | 0% | 0% | 0% | 0% | 0% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 0 | 0 | 0 | 2; 589, 626, 626 | 0 |
| under 10% | 3; 805, 891, 891 | 14; 835, 1,124, 1,124 | 5; 771, 829, 829 | 2; 537, 857, 857 | 11; 770, 1,028, 1,028 |
| under 20% | 384; 732, 1,601, 2,245 | 887; 814, 1,561, 2,007 | 3,253; 872, 1,480, 3,953 | 3,838; 746, 1,127, 1,296 | 7,505; 791, 1,204, 1,453 |
| under 40% | 49,054; 939, 1,829, 2,349 | 220,326; 1,878, never, never | 210,507; 1,071, 2,086, 2,838 | 128,542; 895, 1,634, 1,890 | 183,028; 965, 1,774, 2,139 |
| more | 350,220; 1,137, 2,477, 3,928 | 797,640; 2,184, never, never | 506,355; 1,288, 3,441, 4,966 | 468,440; 1,150, 6,667, 11,577 | 669,785; 1,231, 3,421, 11,548 |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 19.8, 30.4, 35.1 | node55 |
| nodes voted again after patching | 2.8, 8.1, 28.9 | small-39.node0 |
| nodes voted again after lost-host | 5.0, 8.8, 11.2 | hub-4.node1 |
| ledgers drained | 1.0, 1.5, 3.1 | member-2 |

## Why the last were last

**The hubs' blocks are the bottleneck, and they wait for their bytes to move.** The hosts were idle for a third of the cut-off, and no slow call met a host whose cores were full.
A hub's block took 64 ms from its cut to its attestation, and 73 ms more for each MB, with a correlation of 0.86 over 8,200 blocks. The next block is not cut before that, so a hub carries at most about 14 MB/s.
It is offered 7 in calm and 14 at the cut-off. Each block then holds what came during the one before, and they grow until calls are refused:

| `hub-7` at the cut-off, block | 248 | 249 | 250 | 251 | 252 | 253 | 254 |
|---|---|---|---|---|---|---|---|
| MB | 3.3 | 5.1 | 5.7 | 9.4 | 13.4 | 22.3 | 34.6 |
| Cut to attested, ms | 303 | 466 | 675 | 952 | 1,599 | 2,622 | 4,166 |

About 40 ms of each MB is the copy to the archive, of which 4 are the node's CPU. All seven validators send the whole block to one host, and all take about as long.
The hubs whose bucket's host had 3 or 4% stolen took 22 to 27 ms a MB beyond a small copy's 60, and those with 27 to 30% took 47 to 59. That host is the bench's, and a provider's bucket would spread the seven over many machines.

| The last | Why |
|---|---|
| At the cut-off, with 80% of all late calls and 97% of the missed ones | More work, for the hubs, as above. A fault's share in the table is chance: 38 relays hung for 20 of its 30 s. |
| With a silent host | A fault, and then slower machines. `hub-10` had a node there, and another that was behind on a host with half stolen. So it waited for all of the other five, of which one had 39% stolen and took four times as long to execute. Its blocks took 1.5 to 2.3 s for 11 s. |
| With a lost host | A slower machine, and not the fault. `node53` had 67% stolen, and had the first node and gateway of `member-2` and the bucket of `small-43`. `member-2`'s calls then waited 2.7 s on average after their last block. |
| In calm | Slower machines. Nearly every slow call met a host that had a quarter or more stolen. |
| A restarted node | A slower machine. Half voted within 2.8 s. The last took 29 s, on a host with about half stolen, where it fell behind again after each time that it had copied its siblings' blocks. |

**The stolen time cannot be separated out.** A call rests on about 13 hosts, and for 79% of calls one of them had over 40% stolen. The 0.4% of calls whose hosts all had under 20% took 797 ms at the median and 1,731 at p99.9.
Hardly any of those were sent at the cut-off, so they do not show what a full hub would do on sound hosts.

## A shorter turn for a hub

A hub's turn is a chain: execute, vote, copy, read the gate, sign, and only then cut again. Of a large block's time the copy was about 55%, and executing and voting 28%.

| Option | Verdict |
|---|---|
| **Run the next block's [parts](block-life.md#when-to-send-a-part) during the copy** | Chosen. Parts were sent only between the last block's attestation and the slot, which on a busy ledger is no time at all. The proposer now times them for when that attestation came last time. No message is new, and nothing is voted on sooner. |
| Decide the next block during the copy | Not built. It would hide only the votes too, about 15 ms. A node that returns with an empty disk reasons from how far votes can be past the last attestation, so that is a change to safety. |
| Upload the transactions once, beside each validator's record and writes | Not built. By the scenario's sizes a hub's uploads would fall by about two fifths. But [a lone copy must be enough to run its block again](bugs/restore-drops-a-block-with-one-copy.md), so the rest would wait for that upload. That is a third request in turn, which loses wherever the bucket's link is wide. |
| Let only a quorum upload, and the rest if it is late | Not built. It saves two uploads of seven, but waits for the slowest of five, and leaves no spare copy. |
| Give a node more threads | A wrong guess. I thought that stolen time kept hubs' nodes under the load at which they leave one thread, but they were at twice that. |
| Store the last block sooner | A wrong guess. With parts I expected the next signature to wait for it, and that wait was 0 at the median and 3 ms on average. |
| Seal a copy faster | Not built. Abridging and sealing are 4 ms a MB, and the SHA-256 in that is part of the stored format. |

The price is a block's time. Its first part fixes that, so it may be up to 500 ms before the cut, where it was 50. A call's timeout counts from it. If the wait turns out longer still, the parts are dropped and run again.

`busy-hub` is one such hub on 32 cores. `experiments/members/narrow-bucket.patch` holds its bucket to 200 MB/s, which is about what the trial's took. These are `73e2bc45` and `3c6aa1d8` in turns, with seeds 6500 to 6502, and under 5 s stolen in each run.
No call was missed, and no promise broken.

| ms | Before | With parts during the copy |
|---|---|---|
| 7 MB/s: median | 604, 601, 600 | 601, 600, 601 |
| 14 MB/s: median | 985, 951, 844 | 726, 694, 700 |
| p99.9 | 1,615, 1,574, 1,434 | 1,143, 1,060, 1,057 |
| Cut to decided | 57, 52, 43 | 16, 15, 14 |
| The ledgers' CPU a call, µs | 1,042, 987, 912 | 1,016, 951, 964 |
| 18 MB/s: median | 2,436, 2,106, 1,886 | 1,397, 1,198, 1,255 |
| p99.9 | 5,288, 4,273, 3,979 | 2,582, 2,046, 2,344 |
| The ledgers' CPU a call, µs | 853, 788, 733 | 893, 800, 814 |

The copy is now nine tenths of that hub's turn. Two further runs of four validators at 7 MB/s crashed, emptied and paused one, and twice crashed all. They broke no promise.

## The second question

Since the first table a hub runs its parts during a copy, and there are changes to [easing](easing.md), to [credit](credit.md), to what validators read back from the archive, and to workers' failover. Each was measured on one machine, where no host is slow and no link is long.
**Do the hubs' blocks still grow at the cut-off, and where has the bottleneck moved?** That takes the same hosts.

## The second table

This is `c05bde1c` with seed 90417, once, on other hosts of that kind. It made 4,312,938 calls and broke no promise. **It missed the target in every window, and by more than the first:** 2.33% of its calls were refused, expired or stalled.
The hypervisors stole 15%. In calm the median call took 2.8 times the limit, or 1.6 times that with the pace.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 1,034, 3,326, 8,121 | 1,680, never, never | 1,099, never, never | 1,018, never, never | 1,002, 9,893, never |
| heard within 2.5 s | 96.84% | 59.24% | 85.58% | 90.91% | 91.63% |
| refused, expired, stalled | 0, 0, 0 | 54,941, 12,025, 1,111 | 9,578, 1,176, 62 | 8,227, 323, 138 | 3,440, 633, 357 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 129, 661, 531 | 157, 10,857, 18,122 | 138, 2,413, 3,369 | 133, 2,375, 2,735 | 131, 1,513, 1,552 |
| saved: cut to attested | 125, 821, 857 | 152, 4,283, 4,804 | 130, 3,793, 3,748 | 124, 3,018, 2,738 | 124, 2,659, 2,280 |
| carried, to the destination's cut | 185, 723, 371 | 253, 9,084, 480 | 188, 2,011, 621 | 180, 2,143, 407 | 177, 1,879, 531 |
| arrived, to the cut with a worker's vote | 0, 859, 525 | 0, 6,713, 123 | 0, 1,402, 1,610 | 0, 727, 958 | 0, 920, 1,718 |
| decided: cut to attested | 134, 1,050, 492 | 204, 6,693, 148 | 146, 3,793, 678 | 132, 3,018, 398 | 134, 2,710, 624 |
| carried back, to the source's cut | 177, 627, 622 | 228, 3,681, 3,320 | 182, 2,981, 3,026 | 175, 2,350, 2,084 | 175, 2,109, 1,887 |
| settled: cut to attested | 122, 712, 1,464 | 147, 3,871, 2,216 | 127, 3,706, 2,981 | 123, 2,816, 2,431 | 122, 2,659, 2,125 |
| told to the app | 2, 145, 48 | 5, 607, 144 | 3, 187, 220 | 3, 187, 222 | 3, 161, 106 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 112, 140, 378 | 116, 174, 14,866 | 118, 166, 1,958 | 115, 150, 1,847 | 115, 147, 1,123 |
| saved: cut to attested | 113, 161, 567 | 123, 199, 5,334 | 125, 189, 2,927 | 114, 175, 2,803 | 112, 172, 2,070 |
| carried, to the destination's cut | 179, 214, 373 | 240, 288, 6,456 | 180, 225, 1,469 | 169, 205, 1,531 | 178, 212, 1,125 |
| arrived, to the cut with a worker's vote | 0, 160, 328 | 0, 203, 1,154 | 0, 180, 563 | 0, 173, 361 | 0, 173, 663 |
| decided: cut to attested | 114, 163, 604 | 124, 200, 5,327 | 127, 189, 2,681 | 114, 178, 2,723 | 112, 170, 2,057 |
| carried back, to the source's cut | 175, 203, 385 | 226, 286, 4,066 | 173, 219, 2,306 | 162, 206, 2,098 | 171, 202, 1,609 |
| settled: cut to attested | 110, 155, 773 | 119, 188, 2,817 | 122, 184, 2,759 | 111, 172, 2,408 | 110, 167, 2,103 |
| told to the app | 2, 10, 102 | 2, 14, 479 | 2, 11, 142 | 3, 10, 162 | 2, 12, 96 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 20.6, 44.7, 298.5 | 24.0, 60.2, 1,394.6 | 24.5, 55.2, 445.4 | 21.0, 51.1, 1,206.4 | 19.7, 45.0, 571.4 |
| executing, ms | 2.0, 11.4, 176.8 | 2.9, 15.3, 1,172.2 | 2.2, 11.0, 293.6 | 2.0, 14.5, 319.5 | 1.9, 12.1, 322.0 |
| copying to the archive, ms | 76.9, 115.9, 483.5 | 79.4, 149.3, 4,166.3 | 80.5, 137.5, 2,696.6 | 76.5, 145.9, 2,803.4 | 75.0, 125.5, 1,035.0 |
| stored to attested, ms | 84.1, 118.0, 415.7 | 86.7, 151.2, 4,254.9 | 86.5, 127.2, 1,913.8 | 84.5, 122.7, 2,752.9 | 82.6, 126.0, 1,036.4 |
| a thread's wait for its turn, ms | 0.2, 0.7, 2.0 | 0.2, 0.7, 2.1 | 0.2, 0.8, 2.3 | 0.2, 0.7, 2.5 | 0.2, 0.7, 2.3 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 22.1, 29.6, 37.8 | 25.6, 33.3, 39.2 | 24.4, 31.2, 44.0 | 23.3, 29.9, 41.7 | 23.9, 29.8, 39.8 |
| in system calls, % | 18.0, 23.2, 28.4 | 20.0, 25.6, 34.2 | 18.5, 22.6, 28.2 | 17.5, 21.3, 27.3 | 17.9, 22.2, 27.0 |
| in interrupts, % | 3.3, 3.7, 4.1 | 3.6, 4.1, 4.6 | 3.4, 4.0, 4.6 | 3.4, 4.0, 4.4 | 3.4, 3.9, 4.6 |
| stolen, % | 13.3, 32.4, 54.0 | 10.6, 28.7, 50.4 | 9.8, 35.2, 48.7 | 12.5, 33.5, 57.0 | 11.6, 34.5, 54.4 |
| idle for the disk, % | 1.6, 2.1, 2.8 | 1.4, 1.9, 2.3 | 1.5, 1.8, 2.5 | 1.5, 2.1, 6.9 | 1.5, 2.0, 2.8 |
| idle, % | 36.3, 56.7, 60.0 | 34.0, 49.2, 57.2 | 36.9, 51.3, 59.3 | 38.3, 52.7, 74.0 | 39.2, 52.2, 58.8 |
| used by the network's processes, % | 28.0, 36.9, 43.6 | 31.3, 39.5, 44.6 | 29.7, 35.9, 49.9 | 27.7, 35.2, 47.0 | 28.1, 34.0, 45.9 |
| used by the load and buckets, % | 5.7, 8.7, 12.7 | 6.1, 10.7, 15.8 | 5.8, 9.1, 13.0 | 5.5, 8.4, 12.5 | 5.8, 8.5, 11.9 |
| some thread waits for a core, % | 29.9, 50.2, 59.4 | 33.5, 52.8, 63.6 | 30.8, 49.3, 63.2 | 27.2, 48.8, 63.1 | 28.6, 50.7, 60.8 |
| some thread waits for the disk, % | 4.8, 9.7, 18.9 | 3.8, 8.9, 18.3 | 3.9, 9.9, 16.6 | 4.2, 10.2, 22.2 | 4.0, 9.0, 20.6 |
| the disk is busy, % | 27.9, 42.3, 58.9 | 24.0, 39.7, 58.6 | 24.3, 41.6, 58.8 | 25.9, 41.0, 65.0 | 24.9, 41.4, 62.2 |
| sent, MB/s | 40.9, 52.7, 69.2 | 64.4, 83.1, 133.8 | 48.0, 84.2, 113.3 | 46.6, 75.9, 102.7 | 48.5, 82.0, 108.8 |
| segments sent again, % | 0.0, 0.0, 0.2 | 0.0, 0.1, 0.2 | 0.0, 0.1, 0.2 | 0.0, 0.0, 0.2 | 0.0, 0.0, 0.2 |
| a bucket's request over its delay, ms | 1.7, 4.4, 19.7 | 1.7, 8.1, 33.3 | 1.3, 4.4, 28.0 | 1.3, 5.8, 27.9 | 1.2, 4.2, 22.4 |
| the latest sample, ms | 4.1, 17.2, 62.7 | 4.6, 19.8, 57.7 | 5.4, 30.3, 50.3 | 3.7, 16.8, 112.7 | 5.3, 18.3, 67.3 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 12% | 0% | 0% | 0% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 0% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 100% | 88% | 100% | 100% | 100% |
| none of these | 0% | 0% | 0% | 0% | 0% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 0 | 0 | 0 | 0 | 0 |
| under 10% | 1; 543, 543, 543 | 565; 1,161, 1,750, 1,950 | 10; 791, 929, 929 | 19; 639, 827, 827 | 351; 760, 1,181, 1,234 |
| under 20% | 8,033; 854, 1,384, 1,663 | 70,763; 1,370, never, never | 16,921; 839, 1,532, never | 9,576; 785, 1,203, 1,383 | 19,921; 802, 1,232, 1,424 |
| under 40% | 193,210; 902, 2,447, 3,619 | 498,953; 1,458, never, never | 213,229; 918, 4,408, never | 181,712; 880, 1,893, 2,570 | 286,778; 882, 1,611, 2,099 |
| more | 198,999; 1,273, 4,140, 8,394 | 448,711; 2,638, never, never | 489,213; 1,290, never, never | 408,990; 1,127, never, never | 553,271; 1,107, 11,349, never |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 14.6, 17.4, 20.0 | node66 |
| nodes voted again after patching | 1.5, 2.4, 11.8 | hub-1.node6 |
| nodes voted again after lost-host | 3.0, 3.8, 5.9 | hub-5.node1 |
| ledgers drained | 1.1, 3.4, 5.0 | member-36 |

## What moved, and what did not

| | First | Second |
|---|---|---|
| Median in calm, ms | 1,109 | 1,034 |
| A member's gaps in calm that were over 350 ms | 14% | 1% |
| Restarted nodes voted: half, 90%, the last, s | 2.8, 8.1, 28.9 | 1.5, 2.4, 11.8 |
| A hub's cut to decided at the cut-off, ms a MB, at the median hub | 21 | 14 |
| A hub's bucket's host sent, from patching on, MB/s | 106 | 82 |
| Calls refused in calm | 81 | None |
| CPU a call, ms | 7.7 | **8.4** |
| Calls heard within 2.5 s | 88.1% | **83.4%** |
| Calls refused, expired or stalled | 26,724 | **100,339** |

Each column is one trial on its own hosts, and the second has many changes, so no row is one change's gain.

**The last were last because of their bucket's host.** `hub-4`'s had 39 to 52% stolen from the cut-off to the end, and was idle for 8 to 10%. It took in about 50 MB/s, so seven copies of a block took 100 to 134 ms a MB.
That hub's blocks then mostly took 1 to 4 s even at the usual load, whichever of its nodes were fast. It had 40% of all late calls and two thirds of the missed ones, and after the cut-off no fault met its slowest calls.
On such a bucket up to six of its validators also wrote the same checkpoint, which took each 4 to 9 s.

The other hubs still missed. Without `hub-4`'s calls, about 97.8, 65, 92.7, 99.0 and 98.3% were heard in time in the five windows.

## What stood in the way

**Every validator of a hub sends each block whole to the bucket, and the next block waits for five of the seven.** A hub at the cut-off therefore needs a bucket that takes in over 110 MB/s, and about twice that for its blocks to stay small.
Here a bucket is one process on a host that also runs 16 nodes and its own tunnels. Over the twelve hubs and five windows of each trial, the time of a copy followed that host's idle share, with a correlation of -0.87 and -0.89.
With what was stolen from the hub's own nodes, the correlation was 0.15 and 0.42.

| The bucket's host was idle for | Over 45% | 35 to 45% | 25 to 35% | 15 to 25% | Less |
|---|---|---|---|---|---|
| First trial: a copy's ms a MB beyond 60 ms, at the median; cases | 21; 26 | 27; 15 | 38; 14 | 53; 5 | |
| Second trial | 17; 12 | 30; 8 | 36; 18 | 70; 13 | 94; 9 |

At 14 MB/s a hub is full once all its work takes 71 ms a MB. In the second trial's cut-off, `hub-7` and `hub-11` had sound enough hosts, and each had under 500 late calls of about 80,000. `hub-1`, `hub-4` and `hub-6` had 69,000 to 83,000.

The second trial had far more cases on full hosts. Some of that is the draw of hosts, and some may be Ferry's: it eases less, made 15% more blocks in calm, and took 8% more cores. These trials cannot tell the two apart.

That left these to try, in this order:

1. **A trial whose buckets have hosts of their own,** as a provider's do. It would be no gain of Ferry's, but would show whether anything else misses the target. It follows.
2. **Fewer bytes in a hub's copies.** Each of the [options above](#a-shorter-turn-for-a-hub) that saves some changes what a restore can count on, or costs a request.
3. **Cheaper blocks.** Small ledgers make five a second for a dozen steps each. Every core that they spare is one that the slowest host does not lack.

## The third question

**With the hubs' buckets on hosts of their own, does anything else miss the target, and what?** One machine holds an eighth of the members and has no long links, so it cannot say.
The smallest cluster that changes only this is the same 75 hosts and the one that checks, and twelve more, four at each site. Each of those serves one hub's bucket (`--bucket-hosts`).
They have eight cores too, since a bucket keeps its objects in memory and its traffic goes through tunnels on its own cores. **This placement is no gain of Ferry's.** It changes the bench, and adds 96 cores.

## The third table

This is `c855e85a` with seed 90533, once, on 88 AMD EPYC hosts with 700 cores. It made 4,312,980 calls and broke no promise. **It missed the target at the cut-off, and met it in the other four windows,** where 8, 102, 29 and 13 calls were late.
Over the whole run 99.06% were heard within 2.5 s. No call expired or stalled, and 827 were refused. A call took 7.5 ms of CPU, and in calm the median took 2.2 times the limit, or 1.2 times that with the pace.

**These were also better hosts.** The hypervisors stole 10% of the 75 hosts' time, against 18 and 15% before. With another seed and a slightly later build as well, the trial does not say how much of the difference is the placement's.
The rows for hosts cover those 75. For the buckets' twelve the report has only the time that was used or stolen, together: 8 to 22% over the run, and 11 to 24% at the cut-off. The clocks agreed within 2 ms.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 808, 1,306, 1,687 | 944, 4,729, 6,636 | 830, 1,564, 2,168 | 794, 1,208, 1,424 | 804, 1,499, 1,929 |
| heard within 2.5 s | 100.00% | 96.27% | 99.99% | 100.00% | 100.00% |
| refused, expired, stalled | 0, 0, 0 | 827, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 109, 251, 192 | 120, 599, 619 | 113, 320, 268 | 108, 216, 157 | 111, 266, 223 |
| saved: cut to attested | 99, 227, 157 | 116, 955, 1,015 | 102, 327, 310 | 95, 182, 117 | 95, 299, 267 |
| carried, to the destination's cut | 158, 348, 278 | 176, 953, 834 | 160, 379, 229 | 158, 321, 275 | 158, 345, 226 |
| arrived, to the cut with a worker's vote | 0, 400, 216 | 0, 665, 565 | 0, 400, 207 | 0, 399, 243 | 0, 400, 236 |
| decided: cut to attested | 104, 217, 140 | 130, 1,554, 713 | 106, 352, 213 | 100, 186, 121 | 100, 320, 175 |
| carried back, to the source's cut | 159, 347, 306 | 175, 735, 695 | 160, 363, 282 | 160, 317, 283 | 159, 343, 290 |
| settled: cut to attested | 98, 209, 157 | 115, 835, 876 | 101, 302, 304 | 94, 176, 113 | 94, 295, 254 |
| told to the app | 1, 28, 19 | 2, 109, 84 | 2, 36, 15 | 2, 23, 4 | 2, 33, 20 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 107, 120, 170 | 108, 144, 439 | 109, 129, 220 | 108, 115, 158 | 108, 118, 152 |
| saved: cut to attested | 90, 128, 169 | 99, 167, 730 | 95, 139, 221 | 88, 114, 148 | 89, 117, 207 |
| carried, to the destination's cut | 170, 201, 241 | 191, 245, 535 | 170, 197, 251 | 167, 197, 227 | 166, 194, 217 |
| arrived, to the cut with a worker's vote | 0, 145, 306 | 0, 155, 307 | 0, 151, 259 | 0, 143, 197 | 0, 146, 216 |
| decided: cut to attested | 90, 127, 172 | 99, 168, 827 | 96, 139, 221 | 88, 113, 146 | 89, 118, 209 |
| carried back, to the source's cut | 164, 194, 230 | 185, 234, 425 | 160, 191, 237 | 161, 189, 234 | 160, 190, 217 |
| settled: cut to attested | 89, 126, 161 | 98, 165, 675 | 95, 135, 216 | 86, 112, 147 | 88, 115, 205 |
| told to the app | 1, 6, 41 | 2, 10, 73 | 2, 7, 57 | 2, 5, 36 | 1, 6, 29 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 11.7, 33.0, 1,269.8 | 15.0, 48.3, 1,183.9 | 13.8, 31.7, 608.1 | 10.8, 20.8, 839.0 | 10.7, 22.1, 275.0 |
| executing, ms | 1.3, 9.1, 140.2 | 2.1, 16.1, 368.0 | 1.5, 10.1, 131.1 | 1.3, 7.1, 117.9 | 1.4, 5.4, 80.3 |
| copying to the archive, ms | 66.8, 99.2, 275.7 | 70.3, 123.9, 445.4 | 70.3, 108.5, 250.8 | 65.5, 91.7, 626.4 | 65.9, 84.6, 222.0 |
| stored to attested, ms | 73.7, 95.5, 137.7 | 77.1, 118.1, 267.2 | 75.1, 95.3, 137.4 | 72.0, 86.1, 636.0 | 72.3, 88.9, 168.0 |
| a thread's wait for its turn, ms | 0.1, 0.6, 2.0 | 0.1, 0.6, 2.0 | 0.1, 0.4, 1.6 | 0.1, 0.3, 1.5 | 0.1, 0.4, 1.3 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 21.2, 25.8, 27.4 | 25.9, 31.1, 33.4 | 23.3, 27.1, 29.3 | 21.7, 25.4, 28.7 | 21.8, 25.8, 30.4 |
| in system calls, % | 17.6, 19.5, 20.8 | 19.8, 22.6, 24.1 | 17.9, 19.7, 22.2 | 16.9, 18.7, 19.9 | 17.1, 19.0, 20.5 |
| in interrupts, % | 3.4, 3.8, 4.0 | 3.7, 4.2, 4.6 | 3.4, 3.8, 4.1 | 3.4, 3.7, 3.9 | 3.4, 3.8, 4.0 |
| stolen, % | 4.7, 29.9, 48.5 | 6.3, 28.3, 47.5 | 6.2, 28.7, 47.3 | 4.6, 26.7, 49.8 | 5.0, 26.2, 45.1 |
| idle for the disk, % | 1.3, 1.9, 2.7 | 1.3, 1.7, 2.5 | 1.3, 1.9, 2.7 | 1.3, 1.9, 2.8 | 1.2, 1.8, 3.8 |
| idle, % | 48.9, 59.2, 66.6 | 40.7, 50.1, 58.0 | 47.0, 55.5, 62.3 | 50.3, 58.5, 64.3 | 49.9, 58.0, 65.5 |
| used by the network's processes, % | 26.1, 31.8, 39.7 | 31.2, 37.0, 39.9 | 27.5, 32.6, 37.8 | 25.2, 30.5, 36.5 | 25.4, 30.1, 35.0 |
| used by the load and buckets, % | 5.0, 7.0, 9.2 | 5.9, 8.1, 10.2 | 5.2, 7.2, 8.5 | 4.8, 6.8, 8.4 | 5.2, 6.8, 8.4 |
| some thread waits for a core, % | 21.1, 39.0, 61.8 | 29.7, 48.0, 61.1 | 22.0, 39.7, 60.5 | 18.9, 33.3, 58.9 | 19.3, 34.3, 57.2 |
| some thread waits for the disk, % | 2.6, 9.2, 17.6 | 3.1, 8.4, 17.9 | 3.0, 7.4, 20.9 | 2.7, 7.1, 20.0 | 2.5, 7.8, 14.7 |
| the disk is busy, % | 18.6, 38.1, 60.8 | 21.2, 39.3, 61.7 | 21.0, 38.0, 67.1 | 19.1, 36.5, 65.7 | 18.5, 36.8, 56.1 |
| sent, MB/s | 38.4, 50.2, 54.4 | 63.8, 85.8, 112.8 | 42.1, 67.2, 75.0 | 41.0, 61.3, 71.3 | 41.6, 59.9, 80.1 |
| segments sent again, % | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.0 |
| a bucket's request over its delay, ms | 1.1, 3.0, 6.4 | 1.3, 3.3, 8.5 | 0.9, 1.8, 5.6 | 0.9, 1.5, 5.0 | 0.9, 1.9, 4.9 |
| the latest sample, ms | 1.9, 12.9, 34.1 | 3.2, 24.3, 98.5 | 3.2, 17.0, 37.8 | 1.9, 10.8, 86.1 | 2.1, 11.9, 26.9 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 14% | 96% | 24% | 2% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 0% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 91% | 86% | 4% | 62% | 97% |
| none of these | 9% | 0% | 0% | 14% | 1% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 22; 692, 886, 886 | 625; 836, 1,313, 1,362 | 5; 613, 764, 764 | 100; 662, 876, 886 | 428; 753, 1,085, 1,153 |
| under 10% | 2,119; 760, 1,072, 1,660 | 6,085; 800, 1,262, 1,412 | 3,386; 787, 1,157, 1,584 | 5,665; 745, 1,090, 1,276 | 13,000; 755, 1,102, 1,270 |
| under 20% | 28,739; 758, 1,101, 1,439 | 63,015; 827, 1,313, 1,524 | 27,728; 773, 1,134, 1,388 | 43,784; 769, 1,091, 1,259 | 68,601; 761, 1,101, 1,271 |
| under 40% | 128,991; 792, 1,195, 1,499 | 340,286; 866, 2,986, 4,897 | 246,414; 808, 1,310, 1,663 | 181,866; 784, 1,211, 1,558 | 286,152; 783, 1,159, 1,333 |
| more | 240,576; 825, 1,359, 1,718 | 609,524; 1,028, 5,229, never | 442,589; 848, 1,688, 2,278 | 367,849; 802, 1,220, 1,396 | 492,669; 824, 1,617, 2,015 |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 12.9, 14.9, 18.1 | node58 |
| nodes voted again after patching | 1.2, 1.9, 6.7 | small-177.node0 |
| nodes voted again after lost-host | 3.2, 4.2, 4.8 | hub-10.node0 |
| ledgers drained | 0.8, 1.2, 1.7 | member-32 |

## Why the last were last, with buckets apart

| The last | Why |
|---|---|
| At the cut-off, with 38,062 of the 40,580 late or refused calls | More work, for one hub. All but 420 were `hub-0`'s, which also takes the manifest: about 13 MB/s more for 6 s, on top of the 14 that each hub has then. Its blocks grew to 45 MB and 2 s, and were small again 12 s after the manifest. All 827 refused calls were payments to it, from 58 to 64 s. |
| Within `hub-0` | Slower machines. Two of its nodes had 41 and 42% stolen, took six times as long to execute, and decided only about half of the blocks themselves. So it waited for all of the other five, one of which had 28% stolen. |
| From 11 to 17 s, in no window, with about 2,200 | **Not traced.** They waited over a second to be carried out of `hub-1`, whose blocks took at most 158 ms. One of its nodes was slow, with 40% stolen. Relays may have been reading from that one, but the logs do not show it. In calm's 20 s that many would have missed the target. |
| While patching, with 102, and in the last 5 s, with 151 | `hub-0` again, in 69 and 143 of them. The first all met a fault, and the second a host with a quarter or more stolen. |

The other eleven hubs carried their 13 to 15 MB/s in blocks of 2.3 to 2.9 MB on average, and of 11 MB at most.

## What stood in the way then

**One hub carries about 20 MB/s, and the manifest asks about 27 of it.** From 50 to 62 s `hub-0`'s blocks took 49 ms a MB from cut to attestation, one after another. It would need under 37.
Over the cut-off its mean block had 5.2 MB and took 353 ms. At its median node, deciding took 76 ms of that and the copy 204.

So the copy is still the largest part, at 28 ms a MB beyond a small one's 60, although that bucket's host was three quarters idle over the window. The trial does not show whether the rest of a copy's time is in the validator, in the tunnels or in the bucket's one process.

1. **Fewer bytes in a hub's copies, or a large copy in several requests at once.** The [options above](#a-shorter-turn-for-a-hub) have the price of the first. The second is untried, and the copy's time should be divided up before it.
2. **Why calls waited to leave `hub-1`.** `busy-hub` with one starved node may show it on one machine.
3. **Cheaper blocks,** as before. A bucket on a busy host still misses the target in every window.

The trials after those changes are in [a hub of 40 MB/s at full size](hub-at-full-size.md).

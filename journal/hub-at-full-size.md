# A hub of 40 MB/s, at full size

This goes on from [where the time goes](where-the-time-goes.md), which has the hosts, the limit and the terms. Each question below was written down before its cluster was started, but for the one on bounded blocks, which came from the trial before it.
Each trial ran once, with a new seed, and **none broke a promise.** The reports of the whole trials are in `experiments/members`.

The limit is 372 ms at the median and 623 at p99.9, or 655 and 1,080 with the pace. The hosts' hypervisors stole 11 to 19% of their time on average, and 50 to 70% from the worst. That differs from one cluster to the next, and decides more than any change here does.

## One hub, on one machine

`full-hub` ran on 32 idle cores of an AMD EPYC, with its bucket held to 200 MB/s. `d3d813ff` had `narrow-bucket.patch` for that. The builds ran in turns, with seeds 100141 to 100143.
The old build's second run was disturbed: its cores waited 179 s for their host, and under 4 s in the other five.

| p99.9, s | `d3d813ff` | `d7dc914d` |
|---|---|---|
| 7 MB/s | 0.93, 0.92, 0.94 | 0.87, 0.87, 0.88 |
| 14 MB/s and a manifest | 9.2, 7.5, 6.4 | 0.88, 0.92, 0.89 |
| The slowest other flow beside it | 9.2, 7.5, 6.4 | 0.89, 0.87, 0.90 |
| 27 MB/s | never | 0.90, 0.90, 0.92 |
| 40 MB/s | never | 0.91, 0.92, 0.93 |
| Calls refused | 66,525, 93,414, 80,198 | 0, 0, 0 |
| Uploaded a call, KB | 39.6, 40.0, 39.0 | 4.8, 4.9, 4.8 |
| CPU a call at 7 MB/s, ms | 1.70, 1.60, 1.54 | 1.46, 1.69, 1.58 |
| CPU a call over the run, ms | 1.17, 1.26, 1.07 | 0.86, 0.87, 0.90 |

Nearly all of that is [shards'](shards.md) gain. [The shorter turn](hub-turn.md) shows only on slow hosts, and [bounded blocks](bounded-blocks.md) only past 40 MB/s.

## Does the cut-off now meet the target?

One machine has no slow hosts or long links, and holds an eighth of the members. So this took the third trial's 88 hosts, with the hubs' buckets apart. It is `8f5de322` with seed 100127, on hosts with 13% stolen.
**It missed the target at the cut-off and while patching.** No call was refused, expired or stalled, and 99.70% were heard within 2.5 s. A call took 7.2 ms of CPU and uploaded 25 KB, where the third trial's took 7.5 and 73.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 831, 1,714, 2,465 | 861, 2,476, 3,806 | 825, 1,901, 2,948 | 808, 1,368, 1,724 | 785, 1,341, 1,783 |
| heard within 2.5 s | 99.91% | 99.03% | 99.68% | 100.00% | 100.00% |
| refused, expired, stalled | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 115, 370, 265 | 119, 1,087, 1,541 | 118, 564, 670 | 116, 352, 223 | 112, 306, 216 |
| saved: cut to attested | 100, 308, 190 | 106, 328, 248 | 101, 316, 317 | 97, 241, 173 | 93, 252, 246 |
| carried, to the destination's cut | 159, 371, 218 | 161, 434, 175 | 154, 387, 187 | 155, 381, 228 | 152, 322, 194 |
| arrived, to the cut with a worker's vote | 0, 600, 656 | 0, 600, 405 | 0, 413, 331 | 0, 400, 294 | 0, 400, 195 |
| decided: cut to attested | 100, 294, 170 | 109, 304, 150 | 102, 282, 183 | 99, 228, 149 | 95, 229, 184 |
| carried back, to the source's cut | 160, 376, 248 | 161, 418, 243 | 157, 367, 297 | 156, 342, 264 | 157, 316, 237 |
| settled: cut to attested | 98, 294, 189 | 105, 352, 265 | 100, 312, 312 | 96, 236, 173 | 93, 249, 247 |
| told to the app | 1, 151, 93 | 2, 228, 73 | 2, 146, 83 | 2, 68, 23 | 2, 62, 21 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 108, 128, 268 | 109, 134, 1,048 | 111, 145, 278 | 110, 130, 239 | 109, 118, 212 |
| saved: cut to attested | 98, 152, 255 | 102, 147, 270 | 99, 154, 215 | 96, 135, 293 | 90, 122, 251 |
| carried, to the destination's cut | 169, 198, 246 | 169, 203, 253 | 162, 191, 251 | 158, 194, 220 | 161, 190, 212 |
| arrived, to the cut with a worker's vote | 0, 154, 286 | 0, 160, 275 | 0, 162, 324 | 0, 151, 319 | 0, 146, 235 |
| decided: cut to attested | 98, 152, 252 | 102, 142, 261 | 100, 153, 218 | 96, 134, 301 | 90, 121, 231 |
| carried back, to the source's cut | 164, 193, 236 | 163, 191, 256 | 157, 187, 237 | 154, 187, 240 | 154, 186, 220 |
| settled: cut to attested | 96, 149, 248 | 100, 143, 265 | 97, 149, 203 | 93, 132, 300 | 89, 121, 251 |
| told to the app | 1, 7, 115 | 2, 9, 171 | 2, 8, 59 | 2, 9, 32 | 2, 5, 36 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 14.2, 32.6, 334.4 | 16.2, 32.6, 307.3 | 15.1, 36.8, 324.6 | 12.9, 34.7, 501.1 | 11.3, 23.6, 381.9 |
| executing, ms | 1.5, 9.8, 183.0 | 2.2, 12.0, 174.7 | 1.5, 10.9, 90.9 | 1.4, 11.1, 113.0 | 1.3, 8.1, 225.9 |
| copying to the archive, ms | 68.7, 110.0, 212.2 | 70.9, 98.0, 241.2 | 70.0, 106.9, 255.5 | 66.2, 109.7, 724.1 | 66.0, 86.9, 173.3 |
| stored to attested, ms | 75.3, 102.0, 186.8 | 77.0, 94.0, 216.9 | 75.7, 96.6, 164.2 | 73.6, 99.8, 647.6 | 72.9, 85.0, 161.4 |
| a thread's wait for its turn, ms | 0.1, 0.6, 2.7 | 0.2, 0.5, 2.4 | 0.1, 0.7, 2.2 | 0.1, 0.6, 2.1 | 0.1, 0.4, 2.8 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 20.0, 23.0, 25.3 | 25.1, 28.1, 31.2 | 21.9, 25.3, 27.0 | 20.3, 23.2, 27.4 | 20.5, 23.7, 29.4 |
| in system calls, % | 16.5, 18.7, 19.7 | 18.6, 21.0, 22.4 | 16.9, 18.8, 20.6 | 15.8, 17.4, 18.9 | 16.0, 17.6, 20.2 |
| in interrupts, % | 3.2, 3.5, 3.9 | 3.4, 3.8, 4.1 | 3.2, 3.5, 3.7 | 3.2, 3.5, 3.7 | 3.2, 3.5, 3.8 |
| stolen, % | 10.2, 36.5, 60.3 | 9.7, 27.8, 60.8 | 8.3, 35.6, 50.3 | 8.9, 34.3, 52.6 | 8.0, 28.3, 55.7 |
| idle for the disk, % | 1.3, 2.1, 6.3 | 1.3, 1.7, 5.4 | 1.3, 1.8, 7.6 | 1.2, 1.9, 8.6 | 1.2, 1.5, 9.5 |
| idle, % | 48.0, 60.4, 66.1 | 41.6, 51.3, 58.9 | 46.0, 56.0, 61.5 | 51.1, 61.2, 68.7 | 50.7, 58.5, 66.6 |
| used by the network's processes, % | 24.7, 30.6, 32.6 | 29.9, 34.8, 37.9 | 27.2, 30.2, 33.4 | 24.3, 28.5, 33.2 | 23.8, 28.2, 31.9 |
| used by the load and buckets, % | 4.9, 6.4, 7.9 | 5.4, 7.4, 9.1 | 4.9, 6.6, 8.6 | 4.7, 6.3, 7.4 | 4.8, 6.6, 8.1 |
| some thread waits for a core, % | 19.5, 43.9, 62.7 | 27.2, 47.2, 60.5 | 22.9, 43.9, 58.7 | 17.8, 44.3, 59.3 | 18.8, 35.1, 60.6 |
| some thread waits for the disk, % | 3.2, 11.1, 23.8 | 3.3, 8.4, 27.6 | 3.1, 9.6, 19.3 | 2.6, 11.4, 21.5 | 2.8, 6.3, 23.8 |
| the disk is busy, % | 21.0, 42.2, 69.7 | 22.3, 35.8, 74.5 | 20.8, 41.0, 58.8 | 18.4, 44.9, 64.4 | 18.5, 31.0, 69.5 |
| sent, MB/s | 24.4, 37.0, 48.6 | 40.4, 63.3, 78.7 | 30.3, 47.9, 74.5 | 27.4, 45.5, 67.2 | 28.4, 51.8, 65.0 |
| segments sent again, % | 0.0, 0.0, 0.3 | 0.0, 0.0, 0.4 | 0.0, 0.0, 0.2 | 0.0, 0.0, 0.2 | 0.0, 0.0, 0.2 |
| a bucket's request over its delay, ms | 1.1, 2.6, 11.4 | 1.2, 2.3, 9.8 | 1.0, 2.3, 5.7 | 0.9, 2.7, 7.1 | 0.9, 1.5, 8.4 |
| the latest sample, ms | 2.3, 13.4, 88.8 | 5.0, 22.1, 111.4 | 3.5, 24.9, 113.7 | 2.2, 21.5, 109.8 | 2.5, 11.2, 240.6 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 2% | 80% | 19% | 35% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 0% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 100% | 98% | 20% | 80% | 63% |
| none of these | 0% | 0% | 0% | 1% | 2% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 3; 622, 676, 676 | 1; 802, 802, 802 | 2; 510, 543, 543 | 2; 533, 704, 704 | 114; 607, 878, 882 |
| under 10% | 548; 757, 1,075, 1,746 | 736; 701, 1,077, 1,096 | 794; 724, 1,084, 1,208 | 312; 752, 1,060, 1,090 | 5,649; 677, 1,041, 1,162 |
| under 20% | 4,176; 748, 1,168, 1,787 | 54,800; 765, 1,129, 1,359 | 13,124; 749, 1,079, 1,147 | 7,650; 741, 1,070, 1,109 | 34,639; 727, 1,070, 1,157 |
| under 40% | 114,589; 767, 1,114, 1,479 | 421,399; 830, 2,923, 3,992 | 233,943; 786, 1,170, 1,364 | 145,068; 757, 1,109, 1,469 | 331,803; 767, 1,107, 1,301 |
| more | 281,267; 864, 1,821, 2,579 | 543,895; 906, 2,383, 3,399 | 472,138; 852, 2,114, 3,080 | 446,371; 826, 1,412, 1,756 | 487,983; 804, 1,460, 1,873 |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 21.0, 23.6, 25.8 | node57 |
| nodes voted again after patching | 1.2, 1.9, 6.1 | hub-9.node2 |
| nodes voted again after lost-host | 4.4, 5.1, 6.6 | hub-3.node5 |
| ledgers drained | 0.8, 1.1, 1.4 | hub-9 |

The hubs' blocks took 92 ms and 11 more a MB, and the largest had 13 MB. `hub-0` carried the manifest in blocks of under 0.2 s. So the bottleneck has left the hubs' bytes:

| The last, of 12,780 late calls | Why |
|---|---|
| 5,734 of the manifest | Waiting for others. Its source's blocks were by turns 2 MB and empty, since [the gateway's window](bounded-blocks.md) took a missed cut for a full block. That is mended. |
| About 5,200 of two hubs | Slower machines. Each had its first gateway, node and worker on a host with 44 or 52% stolen. Their calls waited 1.4 to 2.6 s for a cut, while the blocks were quick. Apps leave a gateway that is silent, and not one that is slow. |
| About 1,000 while patching | A fault and a slower machine. A ledger of four that had one node down needed its slowest. [That node now keeps up better](needed-slow-node.md). |

My guess for the second row was that stolen time kept a gateway on one thread. It was wrong: [the gateway had all of its threads](flat-profile.md).

## Do the manifest and a power cut pass after the mends?

Both rest on slow hosts and long links, so this took 88 hosts again. It is `87eeace6` with seed 100151, which also has [the new admission](waiting-unsaved.md) and [stall rule](who-times-a-call.md). These hosts had 16% stolen.
**It missed the target in three windows, and by more than before.** It refused 1,079 calls, and 99.17% were heard within 2.5 s. A call took 8.3 ms of CPU.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
| --- | --- | --- | --- | --- | --- |
| **Calls:** p50, p99, p99.9, ms | 884, 2,009, 3,392 | 1,009, 5,523, never | 910, 1,900, 2,922 | 884, 1,726, 2,219 | 868, 1,513, 1,849 |
| heard within 2.5 s | 99.39% | 96.96% | 99.72% | 99.98% | 100.00% |
| refused, expired, stalled | 0, 0, 0 | 1,079, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **A call's phases:** p50, p99, and the mean of the slowest 1%, ms |  |  |  |  |  |
| sent, to the source's cut | 120, 446, 810 | 132, 2,348, 3,192 | 123, 467, 412 | 121, 413, 364 | 118, 324, 238 |
| saved: cut to attested | 112, 295, 247 | 126, 465, 414 | 119, 376, 368 | 116, 316, 262 | 114, 289, 216 |
| carried, to the destination's cut | 168, 433, 382 | 177, 1,471, 1,361 | 163, 505, 311 | 162, 417, 226 | 158, 344, 219 |
| arrived, to the cut with a worker's vote | 0, 596, 392 | 0, 784, 175 | 0, 544, 265 | 0, 500, 288 | 0, 404, 304 |
| decided: cut to attested | 117, 312, 188 | 132, 444, 221 | 122, 337, 234 | 119, 300, 174 | 117, 299, 177 |
| carried back, to the source's cut | 167, 388, 340 | 171, 677, 479 | 163, 456, 430 | 162, 444, 348 | 158, 340, 277 |
| settled: cut to attested | 111, 289, 259 | 125, 430, 297 | 117, 345, 308 | 114, 300, 250 | 112, 281, 206 |
| told to the app | 2, 135, 85 | 4, 181, 46 | 3, 85, 19 | 3, 71, 25 | 3, 64, 22 |
| **The ledgers' means: half, 90%, the last, ms** |  |  |  |  |  |
| sent, to the source's cut | 111, 129, 379 | 115, 147, 1,408 | 117, 151, 248 | 115, 135, 338 | 114, 133, 249 |
| saved: cut to attested | 110, 139, 272 | 121, 158, 429 | 121, 175, 254 | 114, 159, 284 | 112, 143, 207 |
| carried, to the destination's cut | 177, 205, 249 | 179, 211, 543 | 173, 201, 281 | 168, 200, 348 | 165, 191, 306 |
| arrived, to the cut with a worker's vote | 0, 159, 321 | 0, 171, 330 | 0, 163, 295 | 0, 161, 396 | 0, 158, 376 |
| decided: cut to attested | 110, 136, 274 | 120, 159, 281 | 121, 171, 303 | 114, 157, 280 | 113, 144, 209 |
| carried back, to the source's cut | 171, 199, 247 | 172, 194, 435 | 163, 191, 253 | 161, 190, 383 | 159, 190, 292 |
| settled: cut to attested | 108, 132, 268 | 118, 156, 337 | 119, 166, 219 | 111, 154, 274 | 110, 141, 204 |
| told to the app | 2, 9, 71 | 2, 12, 88 | 2, 9, 50 | 3, 9, 38 | 2, 8, 84 |
| **The nodes' means: half, 90%, the last** |  |  |  |  |  |
| cut to decided, ms | 19.2, 35.5, 1,015.8 | 23.1, 46.6, 974.2 | 23.3, 45.4, 662.2 | 20.0, 43.1, 485.8 | 19.6, 37.0, 331.2 |
| executing, ms | 1.8, 8.4, 97.5 | 2.8, 13.4, 209.4 | 2.1, 13.2, 264.7 | 2.1, 11.2, 175.0 | 2.0, 9.9, 247.8 |
| copying to the archive, ms | 73.5, 94.4, 244.3 | 76.3, 109.4, 211.1 | 76.2, 117.4, 214.8 | 76.3, 101.9, 584.0 | 75.7, 98.2, 599.0 |
| stored to attested, ms | 81.9, 98.4, 219.0 | 85.1, 111.3, 178.3 | 84.4, 109.4, 169.8 | 83.7, 107.8, 536.1 | 83.1, 101.5, 171.0 |
| a thread's wait for its turn, ms | 0.2, 0.7, 3.9 | 0.2, 0.8, 3.1 | 0.2, 0.7, 2.9 | 0.2, 0.7, 2.5 | 0.2, 0.6, 2.4 |
| **The hosts: half, 90%, the most** |  |  |  |  |  |
| computing, % | 22.4, 27.6, 37.8 | 27.8, 32.8, 42.2 | 24.8, 29.8, 36.7 | 23.1, 27.9, 31.6 | 23.4, 28.4, 32.7 |
| in system calls, % | 17.8, 19.8, 23.2 | 20.1, 21.9, 25.7 | 18.1, 20.0, 22.5 | 17.5, 18.8, 20.2 | 17.7, 19.5, 21.6 |
| in interrupts, % | 3.2, 3.5, 4.1 | 3.4, 3.8, 4.4 | 3.3, 3.6, 3.9 | 3.2, 3.5, 3.7 | 3.3, 3.6, 3.8 |
| stolen, % | 14.2, 33.9, 62.1 | 11.8, 34.4, 57.0 | 14.2, 32.5, 56.3 | 13.9, 35.0, 59.8 | 14.4, 33.0, 51.7 |
| idle for the disk, % | 1.7, 2.2, 2.9 | 1.6, 2.0, 2.5 | 1.6, 2.0, 2.4 | 1.6, 2.2, 2.4 | 1.5, 2.0, 2.3 |
| idle, % | 40.7, 52.1, 64.2 | 34.1, 44.8, 55.2 | 37.6, 48.1, 59.3 | 39.8, 52.4, 60.1 | 37.9, 49.6, 63.0 |
| used by the network's processes, % | 28.5, 36.0, 43.9 | 33.8, 40.5, 47.0 | 30.9, 35.8, 41.6 | 28.6, 34.2, 36.8 | 29.0, 34.0, 38.7 |
| used by the load and buckets, % | 5.1, 7.2, 8.7 | 5.7, 7.8, 8.8 | 5.2, 7.2, 8.6 | 5.1, 6.9, 8.1 | 5.4, 7.2, 8.9 |
| some thread waits for a core, % | 25.5, 50.9, 68.1 | 34.9, 54.3, 67.3 | 28.9, 53.5, 65.2 | 28.4, 49.2, 60.6 | 29.0, 46.8, 65.1 |
| some thread waits for the disk, % | 4.5, 10.9, 26.3 | 4.7, 11.6, 24.3 | 4.5, 10.6, 21.6 | 4.4, 11.3, 20.0 | 4.8, 9.5, 21.2 |
| the disk is busy, % | 26.5, 47.1, 69.5 | 27.9, 48.5, 69.7 | 26.6, 47.0, 65.0 | 26.8, 48.6, 63.6 | 27.8, 40.7, 67.6 |
| sent, MB/s | 26.0, 40.5, 45.8 | 42.1, 66.6, 89.5 | 30.3, 48.9, 65.7 | 26.9, 48.8, 70.2 | 30.0, 47.4, 70.4 |
| segments sent again, % | 0.0, 0.0, 0.3 | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.2 | 0.0, 0.0, 0.2 |
| a bucket's request over its delay, ms | 1.2, 2.9, 13.4 | 1.4, 3.5, 11.6 | 1.2, 2.7, 8.0 | 1.1, 2.6, 8.1 | 1.2, 2.3, 7.4 |
| the latest sample, ms | 3.5, 17.7, 43.9 | 5.2, 22.5, 247.8 | 4.8, 19.6, 76.4 | 4.3, 17.5, 189.4 | 5.4, 24.4, 128.2 |
| **What met the slowest 1%** |  |  |  |  |  |
| a fault | 0% | 35% | 88% | 17% | 9% |
| a machine waited for its disk | 0% | 0% | 0% | 0% | 0% |
| a machine's cores were full | 0% | 0% | 0% | 0% | 0% |
| a machine's time was stolen | 100% | 65% | 12% | 83% | 90% |
| none of these | 0% | 0% | 0% | 0% | 1% |
| **By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms |  |  |  |  |  |
| under 5% | 0 | 0 | 0 | 0 | 0 |
| under 10% | 1; 578, 578, 578 | 3; 560, 695, 695 | 0 | 0 | 6; 504, 829, 829 |
| under 20% | 4,504; 689, 1,033, 1,140 | 25,974; 806, 1,346, 1,645 | 5,356; 771, 1,209, 1,697 | 1,213; 739, 1,078, 1,212 | 3,734; 704, 1,088, 1,157 |
| under 40% | 194,410; 860, 1,376, 1,703 | 525,351; 992, 1,916, 2,534 | 281,204; 859, 1,476, 1,760 | 305,429; 837, 1,312, 1,554 | 407,088; 834, 1,286, 1,472 |
| more | 201,779; 916, 2,644, 3,570 | 469,012; 1,046, 6,314, never | 433,363; 960, 2,132, 3,102 | 295,000; 959, 1,880, 2,335 | 449,660; 906, 1,609, 1,941 |

| Seconds until | Half, 90%, the last | The last |
|---|---|---|
| hosts started | 22.2, 24.4, 26.1 | node72 |
| nodes voted again after patching | 1.4, 2.0, 4.1 | small-34.node0 |
| nodes voted again after lost-host | 4.0, 5.3, 7.1 | hub-6.node1 |
| ledgers drained | 0.8, 1.1, 1.5 | small-67 |

Nearly all of the 34,692 late calls met one host, which had 54% stolen and was 6% idle at the cut-off. It had the first node and gateway of the manifest's source, whose blocks took up to a second.
It also had a node of `hub-9`, whose blocks then took 200 to 700 ms for 3 to 5 MB. That hub carried about 10 MB/s of its 14, and had all of the refused calls.

## Is it the bound on blocks that costs the hub?

`hub-9`'s blocks stayed small while it fell behind, so I guessed that [its room](bounded-blocks.md) was too tight. The same hosts ran the first 75 s of `instant` four times in a row, with seed 100161. Three had a merge just after `87eeace6`, with another `leastTurn`.

| In the order that they ran | Stolen | Calm: within 2.5 s | Cut-off: within 2.5 s | Its p50, p99, p99.9, s | Refused, expired, stalled | CPU a call, ms | Uploaded, KB |
|---|---|---|---|---|---|---|---|
| A least turn of 400 ms | 17% | 99.99% | 97.70% | 0.96, 3.3, 6.8 | 126, 0, 0 | 7.6 | 24 |
| `d3d813ff` | 16% | 99.54% | **71.02%** | 1.42, never, never | 16,642, 7,082, 630 | 7.6 | 73 |
| 250 ms, as it is | 19% | 99.98% | **97.99%** | 1.02, 3.3, 8.9 | 0, 0, 0 | 7.7 | 24 |
| 5 s, which bounds next to nothing | 18% | 99.88% | 98.79% | 1.04, 2.6, 3.3 | 0, 0, 0 | 7.7 | 24 |

This is the only comparison with `d3d813ff` on the same hosts, and it is one pair.
The last row looks best, but the manifest's source had 43% stolen from its first host in the third row and 8% in the last. Without that member's calls, each has about 12,500 late. So one run each cannot tell the three apart, and the bound stays as it is.

## A hub that clears payments, and a longer ocean

`instant-clearing` has a hub with workers' small calls alone, 4,000 a second at the cut-off. It ran on those hosts with `87eeace6` and seed 100157, and with the round trip of 170 ms raised to 400. They had 17% stolen.

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
|---|---|---|---|---|---|
| p50, p99, p99.9, ms | 927, 1,696, 2,179 | 1,083, 3,437, 6,075 | 1,014, 2,649, 6,985 | 994, 1,920, 2,739 | 1,024, 1,993, 2,696 |
| Heard within 2.5 s | 99.95% | **97.15%** | **98.77%** | **99.82%** | **99.83%** |

No call was refused, expired or stalled. The clearing hub was not among the eight largest groups of late calls. Those were other hubs' at the cut-off, and members' while they patched.

## Are buckets on busy hosts still too slow?

That takes the first two trials' 76 hosts. It is `d695e66e` with seed 100169, on hosts with 17% stolen. **It missed the target in every window.**

|  | Calm | Cut-off | Patching | Silent-host | Lost-host |
|---|---|---|---|---|---|
| p50, p99, p99.9, ms | 983, 2,173, 2,891 | 1,243, 6,816, never | 1,041, 5,464, 10,579 | 941, 1,958, 2,616 | 905, 2,241, 4,121 |
| Heard within 2.5 s | 99.65% | 89.56% | 94.63% | 99.86% | 99.29% |

Over the run that is 96.3%, where the second trial had 83% on hosts with 15% stolen. It refused 1,572 calls, and none expired or stalled. The hubs' blocks took 66 ms and 57 more a MB, so a bucket on a busy host still bounds its hub.

## Past the limits

`past-the-limits` ran on the first cluster with `8f5de322`, and on the second with `87eeace6`. The figures for `d3d813ff` are from an independent tester's trial, on hosts with 9% stolen.

| | `d3d813ff` | `8f5de322`, 11% stolen | `87eeace6`, 14% stolen |
|---|---|---|---|
| After the power cut: refused | Not reported | **498,000** | **165,000** |
| Expired, and stalled | 56,339, 2,537 | About 3,500, 41 | **About 48,000**, 32 |
| Nine in ten validators vote, s | 9 | 8.5 | 10.2 |
| The last | Not in 160 s | **70 s** | **Never** |
| In the flood and after it: refused | 228,758 | 190,000 | 314,000 |
| Expired, and stalled | 49,941, 5,706 | 1,211, 73 | 3,507, 0 |
| Refusals end after the flood, s | 24 | About 4 | About 8 |

- **The refusals after the power cut are a price of [hearing each peer](unheard-peers.md),** which `d3d813ff` did not do. A hub's node heard 15 of its 284 peers a second, on hosts that were full. It now asks its busiest first, and calls wait for that.
- **The calls that waited then expired instead.** All but 134 were payments to hubs. Their members saved them as soon as they had heard the hub, at about 47 s, and they then took 4 to 20 s to be carried.
  The hosts were under 20% idle until a minute after the boot, and the hubs' first blocks took seconds. `hub-2`'s room fell to its least, 2 MB for a turn of 0.7 s, since starved cores look like slow bytes. Nothing is mended here.
- **The last validator** had half of its host's time stolen in the second trial, and its host was hardly idle in the first. Copying is no faster there than the ledger. No trial shows whether it had the cores to keep up.

## What stands in the way now

**A slow host, and not a hub.** Half of the hosts are still over a third idle at the cut-off. In the first trial, calls whose hosts all had under 20% stolen took 1.4 s at p99.9 then, and those that met one with more took 3.4 to 4.0.

1. **A slow gateway keeps its apps and workers.** Those are on its host in this bench, so moving them would not show the whole gain. Its ledger's other gateway has little to do.
2. **A ledger of four waits for its third slowest node,** and for its slowest while one is patched.
3. **A call takes 7.2 to 8.8 ms of CPU, against a limit of 1.5.** [The profile is flat](flat-profile.md), and follows the number of blocks. Every core that small ledgers spare is one that the slowest host does not lack.
4. **After a cold start, a source saves payments before its hub can take them.**

# Cold sides: why a far flood began at 3 MB/s

## The problem

With [side connections](far-links.md), a flood of 100 MB/s at 200 ms had up to 8% of its route's usual calls refused, and urgent calls' p99 was 4 s. The suspect was the new limit on sealing.

## The trace

The scenario was the same, but with one validator in each hub, so that four cores could run it. The source logged its flight in each block of 500 ms. These are the MiB acked in the flood's first blocks:

| Build | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| As it was | 1 | 1 | 1 | 2 | 5 | 10 | 20 | 43 | 36 |
| With no limit on sealing | 1 | 3 | 1 | 3 | 7 | 10 | 16 | 47 | 61 |
| With the sides' buffers given at once | 4 | 10 | 32 | 43 | 63 | 53 | 21 | 34 | 43 |

So the suspect was wrong about the cause: the link was as slow with no limit, and over 80 MiB were sealed and waiting all that time. The limit only moved the queue to the source, where the gateway saw it and refused.

`ss -ti` showed the cause. The main connection had a window of 10 MB when its writes were moved to the sides, whose windows were 100 to 300 KB. They took two seconds to pass 1 MB.
The kernel grows a receive buffer by what is read from it in a round trip. The sides are read by turns, so each is read only as fast as the one with the smallest window fills.

## Options

| Option | Verdict |
|---|---|
| Take the limit out | No usual call is refused, but they and the urgent ones wait. Narrow links would lose what it gives them. |
| `SO_RCVBUF` | No. `rmem_max` caps it, and it ends the kernel's own tuning. |
| A reader for each side, with a buffer of its own | Not built. It copies every byte once more, and needs accounts for that memory. |
| **Raise `SO_RCVLOWAT` to 4 MiB, and lower it again** | Built. Linux grows the buffer to hold the mark, up to its limit for tuning, and does not shrink it. An empty buffer costs no memory. |

## Results

Each cell is one run on four shared cores, with a flood of 10 s.

| Build | Usual calls refused | Urgent calls' p99 | Of the flood, carried |
|---|---|---|---|
| As it was | 2.9% | 4.4 s | 60% |
| With no limit on sealing | None, and none | 3.6 and 4.0 s | 91 and 99% |
| **With the buffers, and the limit** | None, and none | 1.9 and 2.3 s | **87 and 88%** |

With the buffers the limit never began in the run that was traced.

## What is left

The target is every byte. The link is no longer what holds the rest back: the source's blocks take about 40 MiB of the 48 that are offered, and its gateway then refuses as `gateway_full`.
Its window gives a new backlog 42 of a block's 96 MiB, to leave room for receipts. Each time that it grew past that, a block left some batches behind, and it shrank again. Whether more cores would end that is not known.

With packets of 1,500 bytes the sides' congestion windows start forty times smaller than here, and that was not tried. The main connection could go on carrying its share until they have grown.

## The cost on near links

The sides and the [pulling links](pulling-links.md) together cost small calls 1% more CPU. Three ledgers of four validators had 1,500 calls a second, and both builds ran at once on the same four cores, with three seeds.

| Build | CPU a call, µs | Of that, the nodes' |
|---|---|---|
| 578cb445, before | 444, 455 and 443 | 374, 384 and 373 |
| d09ed647, after | 448, 460 and 449 | 377, 388 and 377 |

# Far links: side connections, windows that follow the link, and sealing only what it moves

## The problem

One route carried at most 15 MB/s at a round trip of 200 ms, and its urgent calls then waited 9 s behind the rest. Four limits stood in a row:

| Limit | Was | Allows at 200 ms |
|---|---|---|
| The kernel's send buffer | 4 MiB, of which about 3 MB is data | 15 MB/s |
| A stream's credit | 4 MiB | 21 MB/s |
| What a relay holds and queues | 8 MiB each, and the rest is read again | a round trip more for each 8 MiB of a block |
| A relay's flight | 16 MiB | 84 MB/s |

The roofline is the link itself. On 2 Gbit/s a block of 40 MB needs 160 ms and half a round trip, so an urgent call should lose one block at most.

## More than one connection's worth

| Option | Verdict |
|---|---|
| Have `doctor` ask for larger kernel buffers | No. Defaults must be right, and a container often cannot set them. |
| `SO_SNDBUF` | No. The kernel caps it at `wmem_max`, which is often less than it would have tuned to. |
| Several Carry streams, with deliveries put in order at the node | Not built. It needs a reorder buffer with accounts of its own, and helps neither reads nor gateways. |
| **Side connections under the mux, read in the order in which they were written** | Built. |

A large write is cut in pieces of 32 KiB that go to eight sides by turns, and the main connection says only how long it is. The reader takes the same turns, so what comes early waits in the kernel,
and nothing above the mux knows. The price is that the slowest side sets the pace, and a loss on one holds up all for a round trip.

The pieces are small and each side has its own writer, because a new connection's window is 64 KiB. Eight long pieces would leave seven windows shut while the first is read.

The sides are dialled early, at 256 KiB a trip, since that takes three round trips. At first they were also used from then on. That was wrong: on a link of 50 Mbit/s the queue
made a near node look 50 ms away, and a relay's eight connections crowded out the validators' own. Now the receiver asks for them only while 1 MiB a trip arrives.

A near link pays a comparison for each write. All is agreed in pongs, which the sixth release ignores.

## Windows

Credit, and what a relay holds, queues and has in flight, are all three times the most that moved in a round trip of the last 10 s. Larger constants were the alternative. But a slow link would
then queue 48 MiB for seconds, and a node that is short of CPU would hold as much for each relay. Credit is measured where it is consumed, so it shrinks for such a node.

## Sealing

R27 limited a route only while its destination's blocks were full. Behind a narrow link they are nearly empty, so the source took each ack as a reason to seal more.

Delay alone cannot tell a queue from a destination that has become slower, and a wrong guess would starve the route. But an ack that ends in the middle of one block's segments shows that the link was busy just then.
So the limit begins after two late acks of which the second is no less late, shrinks only on such a split ack, and grows on any other. A backlog that is draining, as after a takeover, is never limited.

In the broker's test a flood offers half as much again as the link moves. These are an urgent call's blocks of delay over calm, once that has settled:

| Rule | 3 segments a block | 1 segment a block |
|---|---|---|
| Both late acks must be split | 2 to 4 | 9 to 16 and rising: it never began |
| Only the second, and the limit grows by half on any ack that ends with a block | 1 to 8 | 2 to 9 |
| The same, and a split ack does not raise the round trip | 1 to 3 | 2 to 7 |
| **The same, and it grows by a sixteenth unless two acks in a row were on time** | 0 to 2 | 1 to 4 |

The link stayed 99% busy or more. An ack ends with a block by chance about once in as many times as a block has segments, and the early rules took each such chance for an idle link.

Apart from that, a block that seals 8 MiB for a route puts its light pairs first. In the test their calls then lose nothing, where they would wait ten blocks for the link. It costs one more copy of such a block.

## Takeover

A standby left a backlog to an owner that answered the roll for 7.7 s, which is what the slowest link needs for a piece. Once it has seen the cursor move four times, it now waits four times the longest recent rest.
In the script that is 160 ms.

## Results

Two hubs of four validators stand 200 ms apart, with eight relays. The packets themselves are delayed, as in `experiments/members/outpost.py`, on 2 Gbit/s with 0.01% loss, BBR and default buffers.
One pair sends calls of 40 KB for 10 s, beside 200 usual pairs and four urgent ones. Each build ran three times, by turns, on 32 quiet cores with the data in memory.

| Flood | Build | Of the flood, carried | Urgent calls' median | Their p99 |
|---|---|---|---|---|
| 40 MB/s, blocks of 1 s | Before | 62 to 66% | 8.4 to 9.0 s | 9.6 to 9.9 s |
| | After | All | 1.5 to 1.9 s | 2.07, 2.07 and **3.08 s** |
| 100 MB/s, blocks of 500 ms | Before | 57 to 58%, over 30 s | 26 to 30 s | 30 to 31 s |
| | After | **36, 59 and 70%** | 0.9 to 1.8 s | **3.8 and 4.0 s**; in the third run **25 of 448 were refused** |

The rest of a flood was refused, and nothing expired. At 100 MB/s up to 8% of the usual pairs' calls were refused too, where they had waited 14 s. A relay's peak memory rose from about 150 MiB to as much as 330.

With the sides and windows alone, one run at 40 MB/s on four shared cores carried all, with a p99 of 2.5 s. So those give that gain, and sealing gives the [gain on narrow links](pulling-links.md#results).

The miss at 100 MB/s was put down to the limit on sealing. Its cause was [the sides' receive buffers](cold-sides.md).

## What is left

- What was sealed before acks were seen to be late still comes first, so the first seconds of a flood on a narrow link delay urgent calls.
- A route that seals less than one segment in a block has no split acks, and is not limited.
- The links between validators have no sides. Nor do apps' links, which are HTTP/2.
- A relay far from its *source* still reads a backlog at 4 MiB a round trip. A relay that has never seen a backlog move still hesitates for the slowest link, and the source still rests a second reader for 1 s.

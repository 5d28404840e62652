# A backlog waits at its source

While three million calls drained into a recovered ledger, its own new calls were up to 136 s late. A copy of `long-backlog.toml` with 840,000 calls put all of that on the way back: the receipts were
sealed behind the backlog, on a route that is first in, first out.

The destination's blocks are the limit, at 20,000 calls a second. To keep them full, a source needs one round trip of calls on its way. Anything more is only a queue in front of its receipts.

| Option | Why not |
|---|---|
| A second chain for receipts | Relays, mempools and cursors all change, and older relays would not carry it. New calls on other pairs would still wait. |
| Take deliveries into inboxes faster than they are decided | It takes 23 blocks at best, and does nothing where bytes fill the block. |
| A fixed window of unacked calls | One source needs three blocks' worth. Four sources then queue nine blocks, and sixty queue 177. |
| A window from delay alone | It needs the delay with no queue, which changes by ten times once a quiet ledger is busy. Too low a guess would starve the peer for good. |
| **Delay, and each ack says how full its block was** | Chosen. Only this one was built. |

The stated fill makes a wrong guess harmless. If the peer had room, the source seals that many times more, and raises its guess. Delay counts only while the peer is full.
A route is not limited at all until its acks are late, so a burst in calm meets no slow start.

Two more things were needed. With a thousand pairs of calls and one of receipts, turns by pair give the receipts five places in a block, so answers have every other turn at both ends. And acks were
lazy, so a stuck callee would have stopped its route. [The model](../spec/flight.pml) shows that, and two other ways to deadlock.

## Results

These ran on a shared machine, once each, with the report changed to count the excused calls of `outward` and `newcomer`.

| | Before | After |
|---|---|---|
| 840,000 calls: p99 excess of `outward` | 29.2 s | 1.3 s |
| Caught up | 44.9 s | 45.9 s |
| Duplicate deliveries | 51% | 6% |
| Bytes written for a call | 3,279 | 4,161 |
| Three million calls, with all 32 cores busy: p99 excess | 131 and 136 s at most | 2.5 s |

The price is the extra write. A call that waits is stored in its outbox, and again in its segment.

The first target was a quarter more than the round trip. With a trip of five blocks the limit overshot, and receipts were three blocks late. The next was an eighth more, or one block.
On a quiet machine that still left the p99 of `outward` at 2.17 s, so it is now half a block. That alone took the p99 of the steady drain from 2.18 s to 0.32 s.

The first seconds after the cut were still four blocks late. I blamed what was sealed as the cut began, and tried to seal nothing while that was plenty, which slowed a distant source's drain.
The trace showed acks of over 9,000 calls that stated no fill. Their receipts took two deliveries, the fill was in the second, and the broker dropped it because that delivery's ack was not new.
So the source took a full peer for an idle one, and sealed sixteen times as much. In the broker's test, receipts were then six blocks late.

With both changes, three runs of the whole scenario at once on one machine gave `outward` a p99 excess of 1.18 to 1.20 s, and `newcomer` 0.01 s at most. Duplicates were 0.2% to 0.7%.
They caught up in 157, 159 and 167 s, against 155 s for one run by itself with the old target. So the shorter queue may cost a few percent of the drain.

**What is left:** what was sealed before a source saw that acks were late still comes first. That is 8 MiB from each source, or its calls of two round trips and three seconds. Sixty sources with a
backlog each would delay receipts by about 20 blocks, once.

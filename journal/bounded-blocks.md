# A burst delays its own route

## The problem

A hub's next block is cut when the last is attested, and took all that had come meanwhile. Offered more than it carries, each block was larger than the last, up to `block_mib`.
In `full-hub` a manifest of 13 MB/s on one route made blocks of 35 MB and 1.8 s, and the other routes' calls took 4 to 7 s.

## The rule

**A proposer takes only the work that fills a short turn, and routes share that room max-min fairly.**
It is policy, so it needs no new rules, and a ledger gains from it with each proposer that has it. [The manual](../docs/operate/cometbft.md#how-much-a-block-holds) has the outline.

- **Work** is bytes, and 512 for each step. A turn takes *F* + *c* × work.
- **A short turn** is an interval and a quarter, 250 ms, or 3*F*, whichever is longest. A call from a hub waits for up to four of its turns and 0.3 s, so 1.5 s allows 300 ms.
- **3*F* becomes 6*F* as a third of the busy routes fall behind.** One burst does not count. 6*F* is about the most that keeps a quiet call within 2.5 s.
- **A gateway's calls count towards the routes that they are for.** As one queue among 25 it would get a 25th for two fifths of the traffic. With half of the room, its own burst would slow every peer.
- **Votes have up to half of the room first,** and a signer's first batch always goes. So does one transaction that is over its share, by its wait, so the largest call is never too large.

Everything else on a burst's way had to allow for a queue that stands for many blocks:

| Where | What went wrong | Now |
|---|---|---|
| The mempool | A queue lapsed after ten blocks, and 300 routes with large deliveries take 37 to go round. | Only blocks with room to spare count. |
| Bodies | They were dropped after 16 blocks, and the proposer would send them again while its block waited. | They stay while the mempool has them. |
| Parts | A backlog took the room of calls that had yet to come. | Parts get the room as the turn passes. |
| The gateway | It signed a burst whole, in front of its own votes and quiet calls. | The node states the room, and the gateway signs two of those. |
| The relay's queue, and forwarding between nodes | Nothing: both already let other routes pass. | |

## Finding *F*

Full blocks are all of one size, so they cannot show whether *F* or *c* has changed. A model with six kinds of machines, each turning into each other one, showed what that does. It is now `room_test.go`.

| Gauge | In the model |
|---|---|
| A Kalman filter, which takes a surprise mostly for *c* | I expected the smaller blocks that follow to show the truth. They did not: after *F* rose it carried 0.4 MB/s of 33, and after *F* fell its turns stayed at 1 to 3 s. |
| Light and heavy blocks, fitted together | Old light blocks were larger than new heavy ones. Once *c* came to zero, and turns grew to 46 s. |
| The same, dropping light blocks that are no longer light | It dropped the new evidence and kept the old. |
| **Each light block gives an *F* at once, and a full ledger makes one when it must** | In all 2,160 cases its median turn was under 1.5 times the aim, and its rate over two thirds. |

At first every 17th block of a full ledger was light, and one after each slow turn. That wasted most of a slot on `one-pair-comet`, and on starved cores every fourth block was light.

## What it gains alone

These are from before [shards](shards.md), when a turn took 68 ms and 43 a MB. The hub has 14 MB/s beside the manifest, and its bucket takes 200 MB/s. Each is one run, on a machine that others used.
The first row is `full-hub`, and the others a shorter copy with a quiet member added.

| p99.9 beside the manifest, s | Other routes' events | Their notices | The manifest | Largest block, MB |
|---|---|---|---|---|
| d3d813ff | 4.1 | 6.8 | 4.3 | 35 |
| The room, at 3*F* | 1.4 | 1.53 | **40** | 5.7 |
| A room that grows with the routes over the level | 1.3 | 1.59 | 41 | 6.4 |

**The manifest pays.** The hub carried 16 MB/s and not 20, so it had 2 left for the manifest where it had had 6. At 27 MB/s the quiet member's calls took 1.2 s at most, and the busy routes' 10.
The third row gained no rate, because the gauge took its long turns for surprises.

With the same burst from the hub's own app, other routes' notices took 4.2 s, and 1.9 once the gateway was told its room.

With shards a hub is so much quicker that the bound gains little on this machine. In `hub-burst` one route brings 270 MB in 2 s. The builds ran in turn, with seeds 121 to 123.

| | No bound | Bounded |
|---|---|---|
| Other routes' events: p99.9, s | 1.27, 1.12, 1.09 | 1.07, 1.09, 1.16 |
| Their notices | 1.55, 1.50, 1.43 | 1.10, 1.33, 1.27 |
| The burst | 2.7, 2.7, 2.7 | **4.6, 4.6, 4.7** |
| All calls within 2.5 s | 88, 93, 91% | **73, 73, 73%** |
| Refused | 3,613, 1,070, 2,450 | 4,526, 2,892, 2,226 |

The burst's last 3 s had blocks of about 9 MB and 140 ms, so the room was not their limit. My guess is that late acks had moved the rest to the source's outboxes, which seal 32 MB a second.

## What it costs

With shards, on a bucket of 30 MB/s, every route steps to a total of 27 MB/s for 11 s. That is about all that the hub can carry with blocks of any size. Each is one run.

| | No bound | Always 3*F* | **3*F* to 6*F*** | The same, with a stated fill |
|---|---|---|---|---|
| Events: p99.9, s | 4.3 | 13.1 | 10.4 | 9.4 |
| Refused, of 175,228 | 0 | 9,308 | 3,761 | 4,733 |
| All had ended after, s | 40 | 47 | 43 | 42 |
| The quiet member's calls to the hub: p99.9, s | 3.8 | 1.3 | 2.2 | 1.9 |

So when all routes are overloaded at once, no bound is best for them, and worst for the quiet one. The third column won because it loses neither by much. All four had some seconds of slow turns at any size, which I did not trace.
Telling a passed-over peer that the block was full changed nothing that one run can show, and would have needed rules 8.

| Peak rates, one run each | No bound | Bounded |
|---|---|---|
| `hub-bytes` at 200 MB/s: outcomes a second; p99.9, s | 9,800; 1.67 | 10,310; 1.62 |
| `one-pair-comet` at 20,000 a second: p99.9, s | 2.21 | 2.21 |
| The same, offered 60,000 for 13 s: outcomes a second; refused | 48,962; 28,033 | 47,322; 45,009 |
| `long-backlog`, cut to 500,000 calls: outcomes a second; `outward`'s p99.9, s | 20,009; 4.1 | 20,009; 4.5 |
| `big-results`: small calls' p99.9, s | 2.02 | 2.03 |
| A hub at 27 MB/s is down for 5 s: its longest turn, ms; largest block, MB | 698; 59 | 344; 32 |
| Calls sent just after that: events' p99.9, s | 2.5 | 3.9 |

`one-pair-comet` lost one block's receipts at the onset, and then made the same blocks. After the outage three light blocks slowed the start, and those are gone since, unmeasured.
`ceiling-small` has no CometBFT ledger, and no block of `wide-comet-small` comes near the least room. Neither was run.

## Where the time goes

This is `full-hub` on 20 shared cores, once each. The limit is three blocks of 70 ms, and with the pace 0.5 s at the median and 0.9 s at worst.

| | d3d813ff, manifest | The room alone, manifest | With shards, manifest | With shards, 40 MB/s |
|---|---|---|---|---|
| **Calls:** p50, p99, ms | 2,594, 6,452 | 887, 40,211 | 567, 766 | 603, 882 |
| heard within 2.5 s | 47.4% | 83.6% | 100% | 100% |
| sent, to the source's cut | 130, 1,564 | 120, 346 | 102, 247 | 102, 242 |
| saved: cut to attested | 72, 1,806 | 71, 335 | 73, 106 | 72, 144 |
| carried, to the destination's cut | 217, 1,856 | 141, 39,650 | 103, 231 | 102, 240 |
| decided: cut to attested | 770, 1,806 | 232, 335 | 81, 118 | 112, 147 |
| carried back, to the source's cut | 158, 1,670 | 104, 457 | 114, 238 | 110, 244 |
| settled: cut to attested | 73, 2,391 | 71, 335 | 72, 106 | 72, 147 |
| **The hub's nodes' means:** half, 90%, the last, ms | | | | |
| cut to decided | 40, 40, 40 | 16, 17, 17 | 10, 10, 10 | 15, 15, 15 |
| executing | 76, 79, 79 | 31, 31, 31 | 32, 32, 32 | 71, 72, 72 |
| copying to the archive | 492, 497, 497 | 213, 216, 216 | 66, 68, 68 | 93, 95, 95 |
| Cores in use | 4.6 | 4.3 | 4.7 | 8.1 |
| The last were | Notices, behind four long blocks | The manifest's own | Those that just missed each cut | The same |

The machine mostly waited, for the bucket and then for the pace. **With shards `full-hub` never fills its room, so the last two columns are their gain and not this one's.**

## A flood on narrow links is not mended

Each of a hub's four validators has 50 Mbit/s, as in [pulling links](pulling-links.md#results), and now a bucket behind those links too. One member floods its worker with calls of 20 KB. Each is one run on four shared cores.

| A quiet member's p99.9, s | At 4 MB/s | At 10 MB/s |
|---|---|---|
| d3d813ff | 5.2 | 2.4 |
| Bounded blocks | 6.4 and 4.0 | 3.5 and 5.4 |
| The same, with no previews of large deliveries | 8.4 | 4.8 |
| Bounded blocks, and the flood goes to a contract | 2.4 | 2.4 |

Blocks there hold one delivery, so no room binds. The links do. **The gateway read 72 MB from the nodes while 14 MB of calls arrived,** since several nodes must each show it a worker's calls, in previews and again in reads of the inbox.
Its blocks and answers wait behind those on the same connections, which had 0.3 to 1.5 MB unsent. Taking payloads from one node, and only their hashes from the others, should give the last row. That is not built.

## Two bounds that no rule removes

- **Calls that multiply.** A pair is decided in order, so all of one generation runs before any of the next. Two ledgers that call each other must therefore hold a whole generation, and any fixed quota is passed by one generation more.
  What is left is to wait for ever, to roll back, or to let one contract fill the disk. Ferry rolls back.
- **Stuck callees and an idle one.** Until a callee's first call is answered, a source sees the same of both. A rule that saves the idle one's call saves a stuck one's in its place, and the window that the peer allows is finite.
  Remembering who answered earlier does not help, since the stuck ones did too.

Both stay known issues. I changed no code for them.

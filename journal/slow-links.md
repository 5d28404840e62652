# Slow links: silence in place of deadlines, and turns for repeated reads

## One rule for transfers

Every fixed deadline on a transfer was a least bandwidth in disguise, below which the same bytes were sent for ever. `mux.WithSilence`
replaces them: a call fails when its connection has been silent for a time, or has fallen that far behind 4 KiB/s. It counts the whole
connection's messages, since they are not split and a request waits behind the others. An uploader hears nothing while it sends, so the
receiver sends receipts. They are pongs with a body, which the third release ignores and counts as life.

A faulty node can keep a call alive by trickling. So where there is a choice of nodes, time still matters, but never ends the only
transfer for good. A relay asks a second node after 30 s and keeps the first. A node that catches up, and a gateway, move on and double
their wait.

| Deadline | Now |
|---|---|
| A relay's read (30 s), and its stream's silence (5 s) | On silence. |
| A relay's comparison of nodes (750 ms) | It does not leave a node whose connection moves. |
| A request on its way to a node (a minute), and pings behind a large message | On silence, with receipts. |
| A request while catching up (40 s) | On silence, with turns that double. |
| A gateway's wait for a block (19 s at most) | It doubles up to hours. |
| Surveys, heights, keys | Kept: their size is fixed. |

## Who reads a backlog

Relays see only cursors, and on a slow link a resting cursor looks like a dead carrier. Only the source sees that many read the same thing.

| Option | Verdict |
|---|---|
| Let one relay read a route at a time, until its answer is written | Not built. A kernel or proxy takes megabytes at once, the destination's link may be the slow one, and a paused or lying relay would hold the route. |
| Ration every repeated byte | Not built. A liar that reads ahead would hold the honest carrier to the ration. |
| Ration the *start* of a repeat; a relay that keeps up is never held | Built. The longest unserved relay goes first, and a relay's reads are forgotten when it leaves. |

That was not enough on CometBFT: each node served its own ration, and took a relay for the only reader when the carrier was at another.
So a repeat of a backlog also rests, in which time its relay gives it up if the cursor moves.

At first the rest doubled with each repeat that was served, and every repeat took a turn. That was wrong. The audit's one rogue relay drove
the rest to 8 s and kept the turns busy, so honest calls waited over 20 s in one run of four. Now only *relays* count: the rest doubles with
each one that came to the route earlier, and turns begin with the fourth. One rogue costs a second.

The turns are for the node and not for each route, since 59 routes share one uplink after a partition. A takeover of a live route repeats
nothing, because its segments were pushed and not read. To spare the destination's link, a relay that steps in earns its window. A carrier
whose pushes overflow asks for heads alone until it is level, since pushes that it drops could take the whole link.

At 2 Mbit/s with four nodes that still collapsed: each node let its own rivals in, and relays left the nodes that were taking their uploads,
since receipts come more rarely than a comparison lasts. So a comparison now waits for a receipt, and an adopter puts a large read off.

The costs: an adopter takes a route with large deliveries up to 8 s later, a backlog's reads reach 4 MiB after three more round trips, a takeover of a route with over 512 KiB a block takes one or two
more, and a successor to a carrier that hangs in the middle of a backlog rests 1 s, or up to 8 s and then a turn if many have tried.

## Measured

Through a proxy of 20 Mbit/s each way, with 30 MB of calls and as much of results saved during a cut. One run each, on a busy machine.

| Relays | Ledgers | All settled after | Out of the cut ledger | Into it |
|---|---|---|---|---|
| 1 | simulated | 16 s | 30 MB | 30 MB |
| 300 | simulated | 25 s | 31 MB | 31 MB |
| 300, after ten minutes | four CometBFT nodes | 17 s | 36 MB | 28 MB |
| 300, before repeats rested | four CometBFT nodes | 58 s | 143 MB | 34 MB |

## What is left

At 2 Mbit/s, with 5 MB each way and four CometBFT nodes:

| Relays | Link limited by | All settled after | Out | In |
|---|---|---|---|---|
| 1 | the kernel | 29 s | 6 MB | 6 MB |
| 20 | the kernel | 75 s | 17 MB | 11 MB |
| 20 | a TCP proxy | 180 s; in another run, of 4 MB, half had after 157 s | 13 MB | 43 MB |

The two standbys still add their copies, because making them wait would slow every takeover. `TestAStandbyAddsNoCopyToASlowLink` shows that.

With a backlog both ways at once it is worse. A tester, a model, saved 4 MB of calls in all during a cut of a kernel link of 2 Mbit/s, on a
busy machine. One relay settled them in 32 s, three in 60 to 85 s, and twenty in 234 s; in two more runs a quarter were left after 242 s.
Most of the copies were adopters': each node lets three rivals in and has a ration of its own, so four nodes fill such a link.

| Tried or weighed | Result |
|---|---|
| A standby puts its read off by what its own last read and delivery took | Built, and dropped: 64 and 68 s with three relays, 226 and 230 s with twenty. Standbys that are carrying do not hesitate, and adopters are not touched. |
| Standbys and adopters put a large read off, for up to a minute, while their links' last echoes queued for over 50 ms | Built, and dropped: 209 and 229 s with twenty relays, against 221 and 240 s without, on a very busy machine. The link into the ledger carried 52 to 60 MB either way, for about 3 MB of calls in all. |
| An adopter whose copy was wasted stays out for a minute | Not built. The last relay alive would wait that long after one failed read. |
| The nodes divide the ration and the free rivals | Not built. One faulty relay would again hold an honest one to the ration. |

Behind a proxy, links also [broke while they were moving](bugs/slow-proxy-breaks-a-moving-link.md).

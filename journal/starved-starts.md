# A network that starts short of CPU

## The problem

`patch-day-300` did not start on 32 cores. Each of its 1,200 new nodes asks one node of every other member for [later blocks](cold-starts.md). That is 359,000 handshakes
of about 2 ms, so the machine needs 22 s for them at best.

It was reproduced with 100 ledgers on four cores, which other work shared. The search needs 40,000 handshakes there. After 90 s the network had dialled 177,000 times, 98,000 sockets were open, and the number was still rising.
Three rules each turned slowness into more work:

- A request that had no answer in 1 s made way for the next, so requests were sent by the clock and not as they were answered.
- A handshake that took 10 s failed, which threw its work away, and each failure brought in the member's three other nodes.
- A source that still waited for its turn counted as silent, which brought those in too.

## Options

A node cannot tell a slow member from one that is down, and the two need opposite treatment. So it goes by its other requests.

| Option | Result |
|---|---|
| Ask only the keepers, and the rest at leisure | Not built. It weakens what a start can tell, to save 0.6 s of a node's CPU once. |
| A request keeps its turn once TCP has connected | Not built. Proxies that accept and never answer would hold a start for 10 s a turn. |
| A window that grows by one with a quick answer, shrinks by one with a slow one, and doubles in a lull | It has two stable states. If the first answers come too late, the lulls double it until all time out. In a test at two answers a second, 2,398 requests were made for 400 members, and none was answered. |
| **The same, but a slow answer halves it, and excuses as many seconds of lull as it took** | Chosen. In the reproduction, the nodes made 39,100 requests, and none timed out in its handshake. |

The window begins at four. That costs a start among 400 members that are all silent 41 s in place of 39 s, which the third row took. With answers after 1.2 s it takes 12 s.

Two smaller changes followed. Each cell is one run on the same four cores, whose other load varied, so only large differences mean anything.

| Build | Seconds to start | Dials |
|---|---|---|
| Before | Stopped after 110 s | Over 177,000 |
| With the window | 113 to 121 | 112,000 to 124,000 |
| Each ledger begins with the member after its own. All had queued at the same one, for 4 s an answer. | 150, at a higher load | 141,000 |
| A process whose ledger does not answer yet asks all its nodes ever more rarely. It had made four handshakes every 2 s. | 105 | 98,000 |

## What did not help

Most of the remaining dials are relays'. I took them for hurried visits, since a starved node finds its relays late and says that it has no reserve. A bound on the visits that have no answer changed nothing that could be seen,
and neither did adding the relay's strain to their pace (95,000 dials against 98,000). A relay's count of visits was 20 after 80 s. Both were dropped, since either could slow a real failover.

# A node that hangs across an ocean

## The problem

When the node that a relay delivers to hangs, the standby usually has another, and takes over in about 0.6 s. One time in four both have the same, and the route waits for the owner to move.
Between continents such a hop took 1.7 to 2.9 s, where calm takes 0.2 to 0.3. The floor is two round trips and a half: one to miss the answer, one to hear the next node's cursor, and the delivery's way.

| Cost | Round trips | Change | Then |
|---|---|---|---|
| The [two waits](silent-machines.md), of two round trips and 40 ms each | 4 | Each is a round trip and an eighth. A request over 14 KiB gets up to four, since TCP may be cold. | 2.25 |
| Requests that came after the probe counted as being ahead of it, so a steady route excused its node for up to 5 s | Up to 20 | Only those before it count. | None |
| A link's rate included its round trip, so a far link seemed four times slower than its own traffic | 1 to 4 | The round trip is taken off. | None |
| After one move, the next node had three times the wait, round trips and all, fading over 30 s | Up to 8 | Only the slack grows. | None |
| A handshake with the next node, if the first one died | 2 | A far link whose deliveries keep coming keeps that connection. | None |

Those gains are counted, and none was timed alone. A lost packet on a thin route may now cost a move, which is about as long as its repair would take.

## What was not built

| Design | Why not |
|---|---|
| One verdict, which siblings tell to relays | A far relay would hear of it after half a round trip and the siblings' own 0.1 to 0.8 s, since they judge a node only at its turn. That is no sooner than its own, and needs a stream to a second node and a rule against liars. |
| Owner and standby on different nodes | A link serves all of a relay's sources, each with another partner, and every restart shuffles them. |
| A delivery before the new node's greeting | It saves one round trip, but a relay keeps no bytes that it has sent, and would have to guess the cursor. |
| A second connection for near links too | Their handshake takes less than the probe. |

## The result

`scenarios/far-silence.toml` ran under `experiments/members/distant.py`, on four cores of a machine whose load was 40 to 210. Each figure is one trial's p99.9 in ms, for seeds 1 to 3, and calm had 1,100 to 1,300 unless the machine was full.
The builds ran in turns within each series, and differ in other changes too.

| Series | Build | While nodes hang | While they restart |
|---|---|---|---|
| First | Before | 2,343, 3,234 and 2,996 | 2,281, 1,618 and 2,075 |
| | All but the change after a move | 2,731, 2,257 and 1,881 | 1,535, 2,970 and 1,302 |
| Second | Before | 2,067, 2,452 and 3,317 | 1,257, 1,381 and 1,510 |
| | All | 3,499, 1,709 and 2,124 | 1,445, 1,411 and 2,147 |

In the trial with 3,499, every ledger's blocks took half a second for a while before the second hang, so that was most likely the machine. A hop that waited for a move mostly took 0.7 to 1.0 s, and once 1.6, where it had taken 1.2 to 2.4.
**The second connection shows no gain here.** The noise is larger than its 0.4 s, and a standby covers most restarts.

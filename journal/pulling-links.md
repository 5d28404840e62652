# Links between validators pull their transactions

## The problem

One member's flood could stop a hub whose validators have links of 50 Mbit/s. The node that takes a delivery sends three copies, so such a link carries 2 MB/s. All waited in one queue for each peer, of up to 256 MiB:
quiet routes, gateways' batches and the bodies that a proposal needed. Each gap asked for the whole mempool again, and two thirds of what was queued had been queued before.
Relays took the lag for a lie, and moved to another validator, which then did the same. Other members' calls all failed, until two minutes after the flood.

## The design

| Option | Verdict |
|---|---|
| Only drop the repeats | An earlier trial of that still stalled the hub. |
| Each link takes routes in turn by itself | Not built. Links would then differ in what they have sent, so a proposer would need every sibling's word on every transaction. |
| Answer "full" while the links lag | Not built. What a relay has on its way is then wasted, and it starts again at 2.5 MB/s, which a fast link would pay for after each burst. |
| **One set of turns for the node, which lets a transaction out when a quorum's links have room** | Built. |

All links then send in one order, and those of a quorum are within 256 KiB and one delivery of each other. So whoever has a transaction may propose it, and the existing receipts still say what its first node may.
No message is new, and validators of the sixth release gain from it as receivers. While the links have room a transaction is let out at once, at the cost of one more write to a map.

A link asks for its next write only when the kernel has under 128 KiB unsent. It takes what its peer has fetched for a block, then what that missed, and then the rest. A slow peer is not sent what a block has already held.
A large body is not sent twice within 2 s, and an answer to a request for the mempool replaces the last.

A relay excuses a node that is ahead of its siblings if the route has large deliveries, and the siblings get one every 5 s. So a liar that drops large deliveries is left up to 5 s later than before, and one that trickles them
is left only to the standby. Small deliveries are judged as before.

## What the first version missed

With only that, blocks kept their pace and no relay moved, but quiet calls still took up to 11 s. Counters on the interfaces showed all four nodes sending at their limit. The standby listens at another node, took that node's
lag for a slow owner, and brought it the same backlog. Both nodes then sent every segment.

| Option | Verdict |
|---|---|
| The standby stands down while the owner's deliveries keep coming | Not built. It would also stand down for an owner with a slow link of its own. |
| A node tells its siblings to refuse the route | Not built. One liar could then shut a route everywhere. |
| **The node with the higher key lets its copy wait, while blocks take the other's** | Built. A liar that gets nothing into blocks can hold a backlog up for a fifth of the time. |

## Results

Each of a hub's four validators has 50 Mbit/s each way. One member sends its worker calls of 20 KB, with timeouts of 10 s, and a quiet member sends it 30 small calls a second. Blocks are of 250 ms. Each figure is one run, on four shared cores.

| The quiet member's calls | At 4 MB/s | At 10 MB/s | In the next 12 s |
|---|---|---|---|
| The sixth release, with blocks of 500 ms | 378 of 599 expired | All expired | All expired, and for a minute more |
| With turns, pulling and the relays' patience | p99.9 7.9 s | 68 of 600 failed | p99.9 2.5 s |
| **With the yield too, and [sealing what the link moves](far-links.md#sealing)** | p99.9 3.0 s | p99.9 2.8 s | p99.9 1.5 s |

In the last row none failed, nor did any call of the flood that was saved, and the hub made 4 blocks a second throughout. The hub's own calls had a p99.9 of 3.4 s at worst, and a shorter run gave the quiet member 3.5 s.
So the target of 3 s is missed narrowly. The last two changes were not measured apart.

## What is left

A delivery of 512 KiB is not split, so a quiet call waits up to a quarter of a second for one at each hop on such a link, and so does each block for its last body. A node that serves a gateway shares its link with that too.
The standby's copies still cross the link from the relay to its node.

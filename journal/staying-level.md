# A slow validator, and the calls that waited for it

At full size a few hosts always have 30 to 50% of their time stolen, and a hub's node there takes up to six times as long over a block. A quorum does not need that node. Yet [calls waited for it](bugs/slow-node-keeps-its-relays.md), and [it stayed behind](bugs/slow-validator-stays-behind.md) once it had fallen behind.

`experiments/members/steal.py` shows both on one machine. It holds a node to one core, and stops it for a share of the time in slices of random length.

## Who finds out that a node is slow

| Option | Verdict |
|---|---|
| Each relay hears every node's heights, as a gateway does | Not built. A hub has over a hundred relays, so that is seven times the streams and wake-ups, in calm too. |
| Audits come sooner, and are not rationed | Not built. [On starved machines](relays-on-nodes.md) they then cost more than the carrying. |
| The node stops answering sooner | Not built. That also empties its mempool, and only its driver decides it, which is what is busy. |
| **The node compares itself with a quorum, off its driver** | Chosen. Its siblings' reports come anyway, so it costs no message. It ends its relays' streams, which relays of 0.7.0 understand too, and it helps a target as well as a source. |

It goes by a quorum of the others, so liars cannot make it late, and a ledger that is slow all over has no late node. A relay that comes back may stay for 10 s, since it may reach no other.
Siblings pass over a late proposer only while at most *f* say that they are late. A gateway already left a node that was 75 ms behind.

## What keeps a node that is behind from gaining

These are from profiles of a hub at 9 MB/s, with one node held to 15% of a core. Only the last row was timed alone.

| Cost | Size | Change |
|---|---|---|
| Copying the state, and then the history | The whole of both, each time that it was 16 blocks behind | Siblings keep the log that it lacks, up to the state's size and 1 GiB. That takes no disk while all are level. |
| Taking transactions for a mempool that it has unloaded | 35% of a copying node's CPU | It asks its siblings to send none. |
| Uploading blocks that are attested | 9% of a level node's CPU, and the bucket's link | It uploads none whose attestation it holds. |
| Writing each copied record twice | About 7% of a copying node's CPU | Once, for a second sync. |
| Filling in history | A batch at a time, beside new blocks | It gives way while the node lacks a block. |
| Waiting for the link and the disk in turn | On a full host a copying node had 60 turns a block, and waited 2.4 ms for each | It reads a batch ahead. **On one machine that gained nothing:** 74 blocks in 5.4 s, against 71 in 5.0. |

At 15% of a core a node runs about 5 of those blocks a second, and copies 14. No limit was worked out for a copy.

## The result

Each pair is `d3d813ff` and then the main branch of that hour, which had other work on a hub's turn too. Others kept 8 to 20 of the machine's cores busy. No run broke a promise or missed a call.
With blocks of 200 ms, the median call's limit is about 510 ms: half an interval and 70 ms, three times.

| One hub of seven, in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| 14 MB/s, and no slow node | 572; 580 | 823; 841 | 909; 907 |
| Four nodes in turn have 60% stolen | 585; 573 | 885; 827 | 1,018; 899 |
| The same with 80% | 576; 578 | 883; 834 | 1,047; 909 |
| The same with one relay | 568; 557 | 841; 835 | 908; 910 |
| 7 MB/s and one relay on four busy cores, and all seven in turn have 90% stolen | 631; 605 | 1,150; 1,019 | 1,424; 1,269 |

| `slow-rejoin`: seconds from the start to the first vote | `d3d813ff` | After |
|---|---|---|
| The node has 25% of a core | 8.6, with a copy of 106 MB of state | 5.1 |
| It has 15%, which is barely enough to keep up | 6.7 and 6.2, with a copy of 77 MB | **12.0 and 10.3** |

**The node that barely keeps up votes later than it did.** The likely reason is that its siblings used to wait for its turn, which let it draw level. It no longer copies the state, and calls were no slower in those runs.

This is where the time went in the run with 25% of a core, after the change. The machine computed for 37% of the time, was in system calls for 18%, waited for the disk for 7%, and was idle for 36%, all with the others' work.

| ms | p50 | p99 | Nodes' means: half, the last |
|---|---|---|---|
| Sent, to the source's cut | 102 | 244 | |
| Cut to attested, three times | 71 to 76 | 112 to 141 | Deciding 12, 70; executing 14, 70; copying 62, 97 |
| Carried back | 107 | 264 | |
| The whole call | 556 | 815 | The last is the slow node, and nobody waited for it. |

## What did not help

- **Copying as soon as it spares 400 ms.** A node that could just keep up left off again after each copy, while it refilled its mempool. It now takes 1.5 s. The first vote came after 8.9 and 11.2 s before that, so it spared copies and no time.
- **Keeping a starved gateway from blaming its node.** It moved 5 times in three runs without `experiments/staying-level/own-delay.patch`, and once with it. The p99.9 was 1,133 and 1,344 ms without, and 1,271 and 1,222 with.
- **Counting lost slots.** They fell from 63 to 15, and I took that for the proposer's turn. But the bench reads a block's cut from one node, and a node that was behind dated it up to 800 ms late. A late node now goes by the stamp.
- **Starving a whole network,** to meet the silence and the exit with status 2 that early builds showed. Eight nodes on 0.4 of a core drained steadily for 150 s, and none exited. Those reports left no logs, so they stay untraced.

## What stands in the way

In two trials at full size, the hubs' logs show a copy of the state only on the two nodes whose disks were emptied. But **on a host that is out of CPU, copying is no faster than the ledger.** With 60 to 75% stolen and under 8% idle, a node copied for 48 s, and got level only when the stealing eased. After a power cut another first voted after 70 s, on a host that was as full.
Such a node spent 70% of its time waiting for a core. Each block still takes two syncs and several reads in turn. One sync for a batch would need a log that may be torn in more than its last frame.

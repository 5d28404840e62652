# What a ledger reads back from its bucket

## The problem

In [a trial on 75 hosts](where-the-time-goes.md), the host of each hub's bucket sent 50 to 60 MB/s, beside the copies for which every block waits. The hub's own calls were 7 MB/s.
Its profile showed surveys reading manifests for twice the CPU of reading spans back.

A manifest holds its block's whole record. Each validator surveys three times for a checkpoint, and each survey read three manifests of each of the last two. So seven validators read up to 126 blocks for one checkpoint, every 8 s.
That grows with the blocks, and so is worst when a hub is behind. The four validators that stand by also waited only 1 s, while the first three needed 2, so most of them wrote or read the whole state too.

## The options

| Option | Why, or why not |
|---|---|
| Manifests without the record | It is a new stored format, which the last release could not restore from. |
| Believe the names in a listing | Any node can write any name, and pruning rests on the survey. |
| **Remember each manifest for 30 s** | Chosen. A deletion still shows at once, and the survey of each minute still reads them all anew. |
| A checkpoint at most once in a span | An idle ledger's span takes hours, whatever its blocks weigh. |
| **At least 8 s between the checkpoints of a whole archive** | Chosen too. Only the surveys' slowness had spaced them, so quicker surveys would have brought more of them. A restore replays up to 8 s more of blocks. |

## The result

A hub of seven validators took 1,000 calls/s of 5 KB, of which a worker served 60%, on four shared cores. The bucket was 15 to 40 ms away. Each cell has two runs, in turns.

| | Read from the bucket, MB/s | Requests a call | The nodes' µs a call |
|---|---|---|---|
| Before | 39 and 60 | 0.089 and 0.108 | 1,356 and 1,550 |
| Manifests are remembered, and the others wait 2 s | 19 and 17 | 0.063 and 0.070 | 1,263 and 1,319 |
| And 8 s between checkpoints | 11 and 10 | 0.057 and 0.070 | 1,297 and 1,272 |

The reads are the bytes that the bucket's process read, less the uploads, so they are good to about 2 MB/s. Most of the rest is each node reading each span back, which it must do before it lets go of those blocks.

## A fault that the longer wait showed

A node was added while two validators waited for their turn. They then signed a checkpoint for the new list of nodes, of a block whose successor had been copied for the old list.
The archive passed for whole, and the new node could not restore from it until the next checkpoint. The release has the same fault, for the 1 s that it waits. An attempt now belongs to the list with which it began.

## Validators disagreed on when a checkpoint was due

With 8 s between them, a fault script that sends two bursts and then rests got no second checkpoint in three runs of four. Each validator had weighed the blocks since the last checkpoint by the mean of those
that it ran after it *learned* of that, and they learn at different times. One could find a checkpoint due alone and write it for nothing. With moments a second apart, the others soon followed, which hid the waste.
Each now keeps its running total as of every block that could have a checkpoint, so all come to the same weight.

## The scrubber

It decoded and hashed every block that the node had just written, for 1.9% of a hub's node and 1.1% of a member's. The hash finds a block of another history, and only data that a node finds at its start can be that.
Later blocks now get only their checksum. That should save two thirds of it, which is too little to show in a run.

## What was not built

Shares are of the nodes in the trial's profiles, or of `light-blocks` on four cores.

| Idea | Gain | Why not |
|---|---|---|
| Deleting copies in batches | A third of the requests, and about 2.5% of a light block by estimate | Every store would need one more feature, though deletions are free and nothing waits for them. |
| A quicker search for quotes | At most 2.7% of a hub | It is 1 ms of the 73 that a MB takes. |
| One digest of a payload | [At most a tenth](one-digest.md) | It needs four new formats. |
| One sync a block | [2 to 3.6%](cheap-blocks.md#what-was-not-built) | Damage to the last blocks could no longer be told from a torn write. |

The trial's 6.4 ms a call in the ledgers were about 40 cores of hubs, 34 of members and 50 of small ledgers, by one ledger of each kind. A small ledger's node took 13 ms a block there, with 18% of the hosts' time stolen.
No job was over an eighth of it: the driver had 12%, taking transactions 10, CometBFT 8, executing 8, storing 7, and the copy with its requests 8.

## The cost of a call

These are the calm starts of three scenarios, with seeds 701 to 703, on 32 cores and in turns with the release. The machine's host withheld 1 to 15 s of CPU from each round, and 117 s from the new build's second.

| µs a call, in the median trial of each | Ledgers | Gateways | Relays |
|---|---|---|---|
| `trade-small`, the release | 1,660 | 187 | 91 |
| `trade-small`, `e9c4fe6a` | 1,753 | 269 | 91 |
| `instant-small`, `e9c4fe6a` | 4,955 | 871 | 213 |

`trade-small` is 9% dearer than the release, where the target was 30% cheaper. Its median latency is 1.53 s against 1.80, since workers now get early offers. Those are the likely cause of the gateways' rise, which was not run apart.
It has no archive, so only the scrubber's change touches it. Its [roofline](cheaper-block.md#why-the-targets-are-missed) is about 500 µs.

`instant-small` costs 3.1 times the release's `trade-small`, against a target of 1.5. One trial before the changes above gave 5,974 µs, so **they do not show in it**. Its hubs have three fifths of the traffic of `instant`'s, and 30 s holds few checkpoints.
Its roofline is about 1.5 ms by estimate. Of that, 0.4 is the bytes, the app and the broker as in `trade-small`. The rest is some 700 validators' blocks a second at the 2 ms of a bare model, five times the routes' blocks, and sealing and sending 70 KB.
A light block was not timed again. Nothing here takes over 1% from its [7.6 ms](cheap-blocks.md), against a target of 4.5.

`quiet` took 7.7, 7.7 and 7.2 s of CPU in 15.5 s, against 7.0, 6.5 and 6.3. The newer bench reads every node's metrics once in that time, which by a profile costs about 0.6 s. Without that the two profiles have the same shape.
Its private memory is 3.6 GiB against 3.3, which was not traced.

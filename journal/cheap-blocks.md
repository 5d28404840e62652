# Cheap blocks: what a fenced block costs

## The problem

Fast blocks are affordable only if a block is cheap. The target is 4.5 ms of a validator for a light one.
`scenarios/light-blocks.toml` has three fenced ledgers with a bucket, at 200 ms. At `500bddc4` each of its blocks cost a validator 8.5 to 9.4 ms, kernel included, on four cores of a busy machine.

These are shares of the validators' samples in %, from `perf`. The *busy* network has a hub, five members and 400 calls a second of `instant-small`'s mix.

| | Light | Busy |
|---|---|---|
| The copy and the gate | 12 | 19 |
| Checking signatures | 17 | 11 |
| The scheduler, its monitor and growing stacks | 10 | 6 |
| CometBFT's machine, without signatures and its sync | 6 | 4 |
| Collecting | 5 | 7 |
| Executing | 5 | 10 |
| All four or five syncs | 5 | Not counted |
| TLS handshakes | 4 | 2 |

## What changed

Each figure is the validators' CPU in one whole run of the light network, beside `500bddc4` on the same cores. Like runs differ by up to 4%, so the shares say more than the smaller figures.

| Change, alone | CPU | In the profile |
|---|---|---|
| An upload is hashed only by CRC-32C, and a small one leaves in one write. | −6% | MD5 and the signing of chunks were 8% of the busy network. |
| A node that is fenced through a bucket keeps the links on which it asks for dismissals. | −8% | The handshakes are gone. |
| Signatures are remembered. | About −6% | Reading a span back fell from 1.8 to 0.2, and a proposal is checked once. The run had [tables](#signatures) too, and gave −10%. |
| The driver takes all that waits in one turn. | −3%, and +10% in a part of that run | Nothing shows. |
| A view allocates room for one route, and not sixteen. | Not run apart | It was 5.6% of the garbage. |
| A block's goroutines grow their stacks once. | Not run apart | Growing fell from 1.4 to 0.8 in the busy network. |
| The driver looks for work only once the last block is attested. | Not run apart | Asking for the disk's free space was 1.1 there. |
| An export sorts each key once. | Not run apart | The sort was 1.6 there, around a checkpoint. |

**The target is missed.** With all of them, beside `6eb2b80e`, the validators' CPU fell by 12.1, 12.0 and 12.3% in three runs. In 14 s from the middle of each, a block cost 7.8, 7.5 and 7.5 ms, against 8.4, 8.8 and 8.9.
Gateways and relays did not change. They add 0.8 and 0.3 ms to each validator's block, and no part of their profile that belongs to a block is over 4%.

### The checksum

Object Lock wants a checksum with each upload. Some stores that the last release works with may refuse any but MD5, so plain uploads keep that. Conditional ones are only for fenced ledgers, whose probe makes such
uploads too. Without TLS the library also signed each chunk with SHA-256. That kept a tamperer from changing an upload, but never from forging the store's answer, on which the fence rests as much.

### Whom a node asks

A ledger with no bucket rests on these questions, so it still asks the next three members each time, with new links. The table is for one that is fenced through a bucket.

| Option | Why, or why not |
|---|---|
| A link to each node that was ever asked | It loses nothing, but a member among 300 would keep 1,200. |
| Three links, of which one moves on every 20 s | A node that was paused would take 100 minutes to reach the one member in 300 that has its settlement. |
| **The same, with a sweep at the old pace after any break.** Chosen. | A ledger is dismissed only once it seems gone, and its nodes notice a start, a pause or a whole cut. |

The price falls on a node that runs all along, reaches some members, and was cut off only from the survivor. It now comes to that member thirty times more slowly. The survivor's own calls still [wait for its word](dismissals.md#a-call-waits-for-its-own-source).
A member that is down keeps its place, or three links could drift to the one member that answers.

### Signatures

A node met a proposal's signature twice, and each attestation's again when it read the archive back. One memory for each rule now serves those, and the votes that CometBFT checks a second time.

[Tables for busy keys](../experiments/cheap-blocks) lost. With multiples of a key at hand, a check is two multiplications with no doublings: 29 µs for 43 with warm caches, and 58 for 81 with cold ones.
Alone they saved 3.0, 4.1 and 4.9% of the light network's validators. But no library offers that check, and an equation of Ferry's own is too much risk for so little.

## The bench's own cost

The bench's bucket and its load generator are in no figure of CPU a call, but they share the cores. The bucket grew each upload's buffer step by step, and collected after every few uploads.
With one buffer and more room for garbage it cost 602 µs a call against 862, in one pair of runs of the busy network at half its rate. It then holds 135 MiB. That is no gain of Ferry's.
The load generator's profile is wake-ups and sockets, and it is unchanged.

## What was not built

| Design | Gain | Why not |
|---|---|---|
| One sync a block, with the log and the watermark synced in every eighth | At most 2.0 and 3.6%, by two measures of one run of [an unsound patch](../experiments/cheap-blocks). The kernel's own threads would save about 1%. | A start would run blocks again and cut back its history. Damage to the last eight blocks could no longer be told from a torn write. Most of a sync's cost is writing the pages, which stays. |
| One loop for the driver and CometBFT | About 2%, by the profile | CometBFT exports no way to take one step. Its own work stays, and that includes formatting each vote for a log that is off. |
| Deciding a usual round without CometBFT | About 7%, by the profile | It would be a second consensus core, and the one that runs nearly always. |
| A client of Ferry's own for the copy and the gate | About 6%, by the profile | It would have to sign requests, find regions, renew sessions and pass proxies. |
| Sending a report with the next vote | About 2% | Reports decide who is absent and who may answer, so a late one is not harmless. |
| Twice the room for garbage | 2 to 4% | It takes 10 to 25 MB a node, which is what that CPU is worth. |

## Wrong guesses

- That the syncs were the largest structural cost. An earlier estimate gave 6%, on starved runs.
- That the cost is in instructions. One build cost 7.4 ms a block on cores that were mostly idle, and 4.9 on the same cores while tests kept them busy. A third of a light block seems to be the price of waking a core.
- That any `PUT` is an upload. The request that makes a bucket has no `ETag`, and was taken for a proxy's answer until the tests with MinIO showed it.

# What fills the machine at `instant-small`'s cut-off

## The problem

With [its pace](pace.md) and [cheaper blocks](cheap-blocks.md), `instant-small` still had a p99.9 of 4 s at its cut-off, against a target of 1.5. A hub then waited 500 to 900 ms for the archive, where calm takes 72.

One whole trial on 32 cores, with seed 81, showed where the cores go. The machine waited 234 s for its host, so its times say little. Each figure is user and kernel time, in cores.

| | Calm | Cut-off |
|---|---|---|
| Nodes and the load | 10.8 and 5.7 | 12.2 and 6.1 |
| Gateways | 1.6 and 0.7 | 1.6 and 0.8 |
| Relays | 0.4 and 0.2 | 0.4 and 0.2 |
| The bench's workers | 0.8 and 0.9 | 0.7 and 0.8 |
| The bench's bucket | 0.5 and 1.3 | 0.6 and 2.4 |
| The bucket's threads that ran or waited to | 4.7 | 17 |

These are shares of the nodes' samples at the cut-off, in %.

| | Hubs | Members |
|---|---|---|
| Executing | 22 | 15 |
| A block's copy | 19 | 14 |
| Of which sealing | 10 | 6 |
| Of which abridging | 4 | 3 |
| Taking transactions from siblings | 11 | 8 |
| Checkpoints, and surveys for them | 6 | 3 |
| Spans | Under 2 | 5 |
| Collecting | 5 | 7 |

A hub's node used 0.29 cores, so its own part of a copy is about 25 ms. **Most of the rest seems to have been the bench's bucket.** A call brings it 70 KB, so it took 500 MB a second, and each of its threads waited five times as long as it ran.

## What changed

| Change, alone | Gain |
|---|---|
| The bench's bucket streams an upload through a small buffer, tags it by CRC, and links it into place. It had kept it whole, hashed it with SHA-256, and renamed it under a lock of the whole file system. | 131 µs a call for 198, in one pair of runs of five ledgers on four busy cores. **That is no gain of Ferry's.** |
| A copy's pieces are gathered once and sealed there. They had been joined, and sealed into a second buffer. | One allocation of a block's size. The copy was 15.6% of a hub for 16.4 in the same pair, which is within the noise. |
| A service is quiet against the grant while its flow is on time, and not only against the pace. | In the model, a burst with long timeouts no longer gets the payments beside it refused. Such refusals were 135 of 1,281 in a trial below. It was not timed alone. |

## The result

Each row is one trial on 32 cores, whose memory had been written once beforehand. Times are in ms, and *stolen* is in CPU seconds. None had a violation, or a call that expired or stalled. A short trial is 44 s, with a calm and the cut-off.

| Trial | Calm median | p99.9 in calm | At the cut-off | Patching | Hung | Refused | The bucket's cores at the cut-off | Stolen |
|---|---|---|---|---|---|---|---|---|
| `500bddc4`, seed 83 | 1,343 | 2,153 | 3,241 | 2,642 | 2,648 | None | 3.1 | 5 |
| Before these changes, seed 81, on unwritten memory | 1,017 | 1,911 | Never | 2,370 | 2,303 | 7,756 | 3.0 | 234 |
| Seed 83 | 755 | 1,472 | Never | 1,872 | 1,999 | 4,800 | 1.4 | 108 |
| Seed 84 | 636 | 1,051 | 2,251 | 1,747 | 2,165 | None | 1.4 | 8 |
| Seed 85 | 672 | 1,230 | Never | 1,792 | 2,211 | 787 | 1.4 | 28 |
| Short, with the former bucket | 1,179 | 2,023 | Never | | | 3,410 | 1.7 | 421 with the next, and most of it here |
| Short | 824 | 1,615 | 2,242 | | | None | 1.2 | |
| Short, with the bucket at a higher priority | 692 | 1,358 | 2,552 | | | None | 1.3 | 9 |

The host spoiled both trials that had the former bucket with this pace, so the mended one's gain in latency is not known. A higher priority for it gained nothing, so it is no longer the limit.

| Miss | Best | Roofline | What is between them |
|---|---|---|---|
| Median in calm, 600 | 636 | About 570: three times half an interval, 25 to agree and 58 for the archive, and two hops | A block takes 100 and not 83. |
| p99.9 in calm, 1,100 | 1,051, in one trial of three | About 900, with whole intervals | Calm leaves only 5 to 7 cores idle. The slower trials had time stolen. |
| At the cut-off, 1,500 | 2,251 | About 900 with cores to spare, and 1,800 once gaps have eased to 500 | Nodes take 16 cores, gateways and relays 3.3, and the bench 6. |
| Patching and hung, 1,500 | 1,747 and 1,999 | About 1,400, with [a lost round and a probe](pace.md#silence) | Not traced. |
| No refusal | One trial of three | None | See below. |

**Credit refuses a sound cut-off, where `500bddc4` refused nothing.** With seed 83 it refused over half of the manifest, at a limit of 128 calls for its callee, while no other flow's p99.9 was over 2.8 s.
That is the least limit of a starved ledger, which a callee with no pace yet would get. The trial's logs are gone, so that is a guess. With seed 85 it refused payments, while 4.6 cores waited for the disk and p99 was 4.3 s.

## Refusals on saturated cores

A third of `trade-small` on four busy cores is offered two and a half times what it ends, for six seconds. Two trials refused 1,242 and 1,766 of about 50,000 calls, and none expired.
The last release refused 8,936, and 200 expired or stalled, but tests shared the cores in that trial. An earlier pair on quieter cores had 416 against none.

In the first of those, 845 refusals were of calls with timeouts of 10 s on flows that were behind, and 301 were a jam's. A flow could wait until its calls have used half of what is left of their timeouts, and not a quarter.
That lost: behind a slow link, calls then took 11 s of their 10.

## What was not built

| Design | Why not |
|---|---|
| No SHA-256 of a sealed copy, for 5% of a hub | It binds the readers' keys to the object, and is part of the stored format. |
| A survey that remembers manifests, for 3% of a hub | It is there to notice that the archive has lost one. |
| Two reads of the gate at once | The first answer would come 4 ms sooner, for half as many requests again. |
| A copy that begins before the decision | It holds the decision, and a name that is taken cannot be freed. |

# Shards

## The problem

Every validator uploaded the whole of each block before it signed, with the block's transactions. On `full-hub`, whose bucket takes 200 MB/s, d3d813ff uploaded 39 KB for a call of about 4.
So [a hub's turn](where-the-time-goes.md) grew with the load until it never ended: the hub carried 14 MB/s, and not 27.

The [fence's invariant](gates.md) had to stay: a block is attested only if every later recovery will read it, with under a third of the seats lying or lost.

## Where a copy's time went

This is one validator's whole copy of 8 MB, on one core, to the bench's bucket in the same process with no delay and no TLS.

| Phase | ms a MB |
|---|---|
| Encode and abridge | 0.25 |
| Gather the pieces into new memory | up to 0.7 |
| SHA-256 for the keys' label | 0.64 |
| CRC-32C. The request's signature does not cover the content, and nothing is compressed. | 0.07 |
| Seal, send, and the bucket's receiving and storing | 2.0 |
| All | 3.7 |
| All of a sharded copy of the same block, of which cutting and hashing are 0.96 | 1.6 |

So no buffer or window hid the other 24 ms of the trial's 28. They are the link that the seven copies share: 7 MB at 200 MB/s take 35 ms, and the narrow bucket below gives 37 for each MB more. With no limit that figure is 3.
The trial's would be explained by a link of about 290 MB/s, which was not measured there. The only waste of any size was the bytes.

## The design

Of 3*f* + 1 seats, an attested block has *f* + 1 sound signers. So each writes one shard of a Reed-Solomon code of which any *f* + 1 are enough. That is 7/3 of the block for seven seats, and twice it for four.

- **Only what the state statement fixes is coded:** the writes, outcomes, verdicts, offers and logs. Results and notices have sentences that no hash covers, and two releases may word them differently. One differing byte would leave two sets of shards that do not join. So those go in each validator's head, with the rest of its record, its note and the decision.
- **A sharded copy has no transactions.** They were there so that [a lone copy](bugs/restore-drops-a-block-with-one-copy.md) could be run again, since one validator's word proves nothing. A block that can be joined has the word of *f* + 1. This saves more than the code does, since a call that a contract serves is in no write at its destination. It also takes [abridging](abridged-copies.md) off the path, whose search would otherwise have become part of the format.
- **The head has the hash of every seat's every piece.** One sound head then tells true pieces from false, whoever stored them. A head's layout is not signed: a liar's gives false writes, which the state statement refuses as it does a liar's whole copy.
- **The head has today's name and form, and the first piece.** So the conditional create, the gate, and [the walk](one-reader.md) are unchanged, and a shard of up to 1 MiB is still one request. Further pieces go at the same time, under names that their hashes give. The gate is read once all have landed.

## The options

The ms until five of seven validators have copied a hub's block and read their gates, as the median of three. Each request takes 15 to 40 ms more. A size is the whole copy's, of which 53% is coded, as in `instant`. The [code](../experiments/shards) is kept.

| | 200 MB/s for all: 2 MB | 16 MB | No limit: 2 MB | 16 MB | 80 MB/s a request: 2 MB | 16 MB |
|---|---|---|---|---|---|---|
| Whole, as before | 121 | 635 | 71 | 116 | 86 | 298 |
| Whole, in pieces | 117 | 626 | 72 | 103 | 79 | 108 |
| Shards in pieces, with the transactions | 78 | 256 | 64 | 105 | 70 | 118 |
| Shards in one request, without them | 70 | 171 | 65 | 80 | 68 | 112 |
| **Shards in pieces, without them** | 69 | 160 | 60 | 82 | 64 | 95 |

The floor is about 60 ms for the two requests, and on the narrow link 99 more for 16 MB. Pieces alone do nothing for a narrow link. Beside shards they gain only for a block of over 3 MB, where a request has a limit of its own.

| Not built | Why |
|---|---|
| Upload what is known before the decision | The transactions were that, and are no longer uploaded. The writes are known about 25 ms early, which is 4% of a call at 40 MB/s, and a lost round would leave pieces with no head. |
| Hash only the seat's own pieces | It saves 0.5 ms a MB. A reader would have to try sets of shards against the state statement, which is too slow for a large set of validators. |
| A head apart from the first piece | It doubles the requests of nearly every sharded block. |

### The least size

A twelfth of `instant` ran once, and logged each block's sizes. This is what each threshold would upload of copies, in KB a call. Half of the members' blocks had a body of over 38 KB.

| Shard from | Never | 512 KiB | 128 | **32** | 8 | 0 |
|---|---|---|---|---|---|---|
| Members, with four seats | 27.7 | 27.4 | 18.7 | 13.1 | 12.3 | 12.2 |
| The hub, with seven | 39.4 | 7.9 | 7.3 | 7.3 | 7.3 | 7.3 |

The review had proposed 512 KiB, which would have left the members as they were. Below 32 KiB there is 4% left to gain, and those blocks keep a copy that is enough by itself.

## The result

These ran on 20 cores of a machine that others were using, so CPU figures swing. No call was missed and no promise broken.

| Once each | d3d813ff | With shards alone |
|---|---|---|
| The twelfth of `instant`, seed 21: uploaded KB a call, with spans and checkpoints | 68.4 | 22.7 |
| Requests a call | 0.54 | 0.55 |
| p99.9 in calm and at the cut-off, ms. The second run also abridged and logged each block, beside more other work. | 900 and 1,248 | 1,081 and 1,432 |
| A shortened `full-hub`, seed 1: uploaded KB a call | 39.0 | 4.7 |
| p99.9 at 7, 14, 27 and 40 MB/s, ms | 931, 1,140, 21,061, 27,009 | 879, 883, 902, 967 |
| The ledgers' CPU a call at 14 MB/s, µs | 966 | 899 |

`full-hub` gains more than `instant`, since it has no workers. A call that waits for one is in its destination's writes.

### Where the time goes now

This is all of `full-hub` with seed 11, on 2bd0d12e. Its 383,009 calls were all heard within 2.5 s.

The limit is three blocks, each after a wait for its slot of 100 ms on average. The two on the simulated member take 70 ms and the hub's about 65, for its votes and two requests. That is 505 ms at the median.
At 40 MB/s the link needs 48 ms for each of the hub's blocks, which makes about 550.

| | 7 MB/s | 14 and the manifest | 27 MB/s | 40 MB/s |
|---|---|---|---|---|
| **Calls:** p50, p99, p99.9, ms | 544, 782, 882 | 561, 805, 896 | 599, 895, 943 | 646, 940, 975 |
| **A call's phases:** p50, p99 | | | | |
| sent, to the source's cut | 102, 243 | 103, 247 | 104, 242 | 106, 247 |
| saved: cut to attested | 71, 102 | 73, 113 | 72, 143 | 72, 170 |
| carried, to the destination's cut | 96, 241 | 114, 243 | 109, 239 | 124, 243 |
| decided: cut to attested | 75, 102 | 84, 114 | 98, 146 | 132, 173 |
| carried back, to the source's cut | 94, 248 | 86, 250 | 106, 258 | 122, 250 |
| settled: cut to attested | 71, 96 | 73, 113 | 72, 146 | 72, 165 |
| told to the app | 2, 12 | 3, 18 | 2, 26 | 3, 26 |
| **The hub's nodes' means: half, the last** | | | | |
| cut to decided | 12, 12 | 12, 12 | 17, 18 | 26, 27 |
| executing, mostly during the last copy | 15, 17 | 35, 36 | 59, 61 | 74, 74 |
| copying to the archive | 61, 64 | 67, 68 | 80, 83 | 96, 101 |
| stored to attested | 67, 68 | 73, 74 | 91, 94 | 108, 115 |
| **Cores used, of 20** | 3.0 | 4.6 | 5.8 | 7.2 |
| The machine's disk is busy, with others' work, % | 62 | 66 | 62 | 76 |

The nodes have no tail, and no slot was lost. The last calls are those that just missed a slot three times. So what stands in the way is the pace: half of a call's time is the wait for three slots.
The copy is at its floor, since 48 MB/s of shards and spans are the least that needs no reading back.

## The price

A crash in the middle of the uploads can leave under *f* + 1 finished shards. So can a lost store, or a replica that lags, and the block may then have been attested.

| Option | Verdict |
|---|---|
| No doubt if the gates cover a quorum | Unsafe once a store is left out. The model's mutant `FEW_ARE_NONE` shows it. |
| No doubt if 2*f* + 1 seats whose gates are here have no finished copy | Built first. One of those is sound and in any quorum, so the block is *abandoned*, and the invariant holds. But three old tests delete all but one copy of a confirmed block. With every block sharded, two of their restores passed over it in silence, which was [a bug](bugs/restore-drops-a-block-with-one-copy.md) once. |
| **No doubt only if the block is abandoned, and no shard is finished** | Chosen. As before, no restore drops a block in silence while one copy of it is left. |

So a lone shard restores nothing, and a site that is lost between the first finished shard and the last that is needed takes `--accept-loss`, though nothing confirmed is gone. The refusal says so.
With requests of 15 to 40 ms that is about 6 ms of a block's 200, or 3% of such losses under heavy load. That is an estimate.

The validator of a finished shard may have signed, and its watermark is then ahead of the restored data. If the block is abandoned, `restore` takes that one mark back, after its stops. It does so only if that node's own shard is there, which it knows by the gates in `gates.json`. So a machine whose shard has been deleted still refuses.

`spec/gate.pml` had the shards before the code did. All the other tests of `harness/sites` pass with every block sharded, in pieces of 256 bytes.

## What was wrong on the way

- The review would have coded the transactions and the whole record. The first are needless, and the second differs between validators.
- A second reader, a model, found that a false layout with equal hashes could make one piece stand for 255. Each piece now needs a source of its own, and only a block's first joined copy is kept.
- At first any finished shard excused any one watermark. On a machine with one node, that let a restore pass although the node's own shard had been deleted.
- A survey was content with *f* + 1 heads, so [a replaced bucket left no margin](bugs/replaced-bucket-leaves-a-block-without-margin.md).

## What is left

- A watermark that has a block of which a replica has too few shards must be moved aside. So must an excused one, on a machine that is not restored.

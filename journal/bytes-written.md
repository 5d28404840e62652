# Fewer bytes written for a call

## The problem

On `consortium-small.toml` the eight validators of a call wrote 8.9 KB for it, against a target of 8. The engine's copy of each transaction is 3.0 KB of that. One ledger's log, at 3,000 calls/s over four ledgers, had these bytes a call, for both ends on one node each:

| | Bytes |
|---|---|
| The record, which is written to the log and again to the history | 245, of which outcomes 128 and the test app's logs 91 |
| Segments' bodies | 372 |
| Calls' records and their deletions | 135 |
| Pairs, the app's state, dated keys and the rest | about 200 |

All runs below are single ones on a 32-core AMD EPYC VM that other work kept busy. Bytes repeat well there, and times do not.

## Compression

| Codec, on that log | Record: bytes, µs | Writes: bytes, µs |
|---|---|---|
| none | 245 | 708 |
| S2 | 176, 0.25 | 556, 0.64 |
| S2, better | 170, 0.50 | 542, 1.2 |
| zstd, fastest | 161, 1.2 | 527, 2.7 |

Payloads and keys are noise there, so the saving is in names and numbers. Four validators pay each microsecond, between a block's decision and its signature. We took S2, and the scenario went to 7.8 KB.

A node without an archive keeps 221 bytes a call under own keys, against a target of 200. By the table, zstd would save about 15 of the 21.

## Tombstones

A call's record is usually deleted before it reaches Pebble, but its tombstone was still written and compacted. A checkpoint now looks each deleted key up first. On one route of 256 pairs that saved only 20 bytes a call and cost 0.3 µs, and we nearly dropped it. On `consortium-small.toml`, run side by side, it gave 7,172 bytes against 7,844, at the same CPU.

## Dated keys

These are added at one end of a range and deleted at the other. `BenchmarkCalls/dated` has a window of 120 s at 10,000 calls a block. Once deletions have begun:

| Design | Bytes written a call | µs a call |
|---|---|---|
| Both ends in one table, which so overlaps the whole window | about 930, and 100 more for a payload that did not compress | |
| A table ends before each untouched stretch of state | about 610 | 15.6 |
| And neighbours are deleted as one range | about 520 | 14.3 |

The last two ran side by side. Before deletions a call takes 455 bytes and about 12.4 µs. The store finds the ranges itself, so the broker keeps its point writes.

## Not done

- The record could be written once, with the history synced at each block. That would save about 0.7 KB, and add a second sync to every block, idle ones too.
- At 30,000 calls/s a generation is about three blocks, so some bodies reach Pebble just before they are deleted. We saw 115 to 690 MB of them at a time. Longer generations would avoid it, at twice the memory.

## Why it is still over 5 KB

`consortium-small.toml` now writes 6.5 to 6.6 KB a call, and the aim is 5. That allows 1,250 bytes for one validator at each end. The split below is from
tracing the writes of one ledger's four validators for 15 s, scaled to the 757 bytes of transactions that a call has.

| | Bytes |
|---|---|
| Transactions, among the recent blocks | 757 |
| The log, of which segments' bodies are about 380 | 583 |
| The history | 185 |
| Checkpoints | about 75 |

Only the log can give 400. We merged the writes of several blocks in the real logs of such a run, and compressed them as the store does.
The ledgers whose logs held under 16 blocks were left out, which favours those whose calls settle soonest.

| Blocks in one frame | 1 | 4 | 8 | 16 | No log of writes |
|---|---|---|---|---|---|
| The log, MB | 62.5 | 25.2 | 16.2 | 11.0 | 0 |
| KB a call that this implies | 6.6 | 5.2 | 4.9 | 4.7 | 4.2 |

So eight blocks would do, with a start that runs them again. We did not build it, because of what it does to catching up. A state statement covers
one block's writes, so a peer could give them only from memory, for about 16 blocks. A validator that is down for 20 s, as in every upgrade, would
copy the whole state, which is gigabytes under own keys. Catching up from inputs in place of writes would need them kept for as long, and the old contracts
to run them. The log's compression and writing are 3.3% of a validator's CPU, so the gain is in bytes alone.

A log whose bodies refer to the block's transactions would keep catching up as it is. It saves the payloads only, for an estimated 5.2 KB, and the
recent blocks would have to live as long as the log. That was not built either.

**Acked seals** stay in the history too, with two hashes each that do not compress. They are leaves of their block's commitment, which every proof
and every check of an old block computes again. Dropping them needs a record with a pruned tree, which every reader of blocks would have to learn.
It was not built. With an archive they leave the node within 192 blocks.

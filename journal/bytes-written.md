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

# A block log with checkpoints, not Pebble at each block

## The problem

A call has 100 µs of CPU in all, and the store was given about 10. Most of what a broker writes does not last: a pair's counters are rewritten in every block, a segment is deleted when it is acked, and a call's record is written again when it settles. Only two keys a call are kept. An LSM tree that sees every write pays for each in its log, its memtable, a flush and compactions.

## The two designs

- **Pebble at each block.** Unfinalized blocks are maps; a final block is one synced batch. It is in `experiments/store`.
- **Log and checkpoints.** A block's writes are one byte string, which is both the log frame and the cache. Pointer-free hash tables index it. Every 12 MiB or so, the last write to each key is sorted into tables that Pebble ingests.

Both have the same bloom filters, table sizes and way of reading. Each replayed the same traces of a real broker, side by side on a 32-core AMD EPYC VM that other work kept at a load of about 24. Figures are medians of three, except the last row, which is one run of each. CPU is user plus system.

| Trace | µs a call, log | Pebble | Bytes written a call, log | Pebble | Median commit, log | Pebble |
|---|---|---|---|---|---|---|
| 833 calls a block, 90 blocks | 11.3 | 31.7 | 1,197 | 1,323 | 3.1 ms | 7.3 ms |
| 833 calls a block, 900 blocks | 16.7 | 45.0 | 1,630 | 2,230 | 3.0 ms | 7.5 ms |
| 4,166 calls a block, 200 blocks | 11.9 | 36.8 | 1,274 | 2,587 | 8.9 ms | 23.9 ms |
| one pair, 100,000 a block, 20 blocks | 17.5 | 157 | 2,020 | 1,976 | 285 ms | 466 ms |

The log design opened in 18 to 33 ms after 90 blocks and 24 to 34 ms after 900, and in 309 ms after the largest blocks. Peak memory was much the same for both, about 140 MiB at 900 blocks. The log design won, at the price of recovery code of our own, which is why its tests cut the power before every write.

## Tuning, and wrong guesses

The first version took 26 µs a call on the 900-block trace: 7.6 in compactions, 4.7 in reading Pebble, 3.9 in checkpoints. The estimate had been 10 to 13. Variants below ran side by side, twice, under a much higher load, so compare them only with each other.

| Variant | µs a call | |
|---|---|---|
| 2 MiB tables, level-0 threshold 8 | 23.5, 26.6 | |
| 8 MiB tables | 21.3, 23.6 | A key's lookup changes table less often. |
| level-0 threshold 16 | 21.8, 22.9 | More filters to ask, fewer compactions. |
| both | 19.1, 20.7 | |
| 4 MiB tables, 16 KiB blocks | 20.0, 23.0 | |
| 16 MiB base level | 23.2, 25.3 | No gain. |
| generations twice as long | 19.6, 20.7 | 50 to 65 MiB more memory. Not taken. |
| 1 MiB cache instead of 32 | 26.1, 27.9 | A hint of what a history that outgrows the cache costs. |

We took 4 MiB tables, 8 KiB blocks and threshold 16. Larger tables were a little faster here, but a filter is read whole, and that cost would show only once the filters outgrow the cache.

- **Checkpointing late.** A generation is now checkpointed when the next is 60% full, and leaves out the keys that the next has rewritten. With a cheaper sort, that took the 4,166-call trace from 18.6 to 15.4 µs and from 1,932 to 1,430 bytes. On the 833-call trace it saved bytes and little CPU.
- **Huge pages.** The profile showed cache misses in every index, so we guessed at TLB misses and asked for huge pages on the heap: 32.8 and 36.6 µs against 34.8 and 35.2. No gain.
- **A hash-ordered store of our own** would do away with sorting and with most compaction, since the broker never scans. We did not build it. It would need its own garbage collection and manifest, for a part of 11 µs in a call that costs over 100.
- **A filter of all keys in memory** would spare each new call its lookup. At a fixed size it would be full after hours at the peak, so it would help benchmarks and not ledgers. Not built.

## Publishing on time

Syncing at the moment of finality would put the disk on both relay hops. So a block is synced and signed 200 ms early, and publishing only swaps pointers. What remained was Go's timer: on `smoke.toml` it woke 0.66 ms late on average. With a timerfd, 98% or more of blocks were published within 0.25 ms in two runs and 85% in a third, against 10 to 15% before, and the median excess fell from 1.6 to 1.0 ms.

## What the tests found

- Pebble creates a manifest and the marker that names it, and only then syncs their directory. A simulated power cut that kept the marker alone left a ledger unable to start. The store now syncs in between.
- Pebble's `File.Write` may change the bytes that it is given, and its test disk does so under the race detector. The log wrote its cache through it.

## What is still weak

- The budget of 10 µs is missed by a little at first, and by more with history: ten times the history adds 5.4 µs a call.
- The cache holds the filters of about 20 million keys. Beyond that, each new call reads a filter from the file system. No run has gone that far.
- Memory follows block size. With one pair at 100,000 calls/s the source ledger takes about 1 GiB; see [large blocks](large-blocks.md).

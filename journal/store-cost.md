# What the store costs a call

## The problem

On `consortium-small.toml` the store and the history's indexer were 33% of the validators' profile, and a call wrote 7.2 KB.
The aims were half that CPU, 5 KB, and dated keys that cost nothing more once they expire. The store's CPU fell by about 30%
and the bytes to 6.6 to 6.8 KB, so the first two are missed. The third was not shown.

A trace of one validator of each ledger gave the work for one call, at both ends together: 8.6 reads, 6.7 keys prefetched and
6.6 writes, of which 6.2 are their key's last in the block. Those come to 680 bytes, 381 of them segments' bodies. The record is 252 bytes.

All figures are from a 32-core VM whose load other work kept between 20 and 360. Its CPU times swing by half and more, so the
trace was replayed through the store alone, with the caches emptied before each block and disturbed between operations.

## Each change by itself

µs a call on one validator. The six variants ran side by side, three times, and each figure is the median. The figures that are not bold
show the noise, which is about 0.4 µs in the first and third columns.

| Variant | Reads and writes | Digest and seal | Commit | Checkpoint | Bytes |
|---|---|---|---|---|---|
| Before | 4.10 | 3.26 | 4.54 | 1.68 | 980 |
| After | 3.64 | 1.02 | 4.11 | 0.99 | 807 |
| with the sorted digest | 3.37 | **2.72** | 3.90 | 0.94 | 806 |
| with the record written twice | 3.17 | 0.96 | **4.13** | 0.92 | **979** |
| with no gaps | **3.71** | 0.95 | 3.84 | 0.94 | 805 |
| with no counting sort and no sample | 3.27 | 0.99 | **4.09** | **1.19** | 805 |

- **The digest follows the order of writes.** It is the hash of the bytes that go to the log, so it needs no sort, no second copy, and
  no read to learn whether a deleted key existed. Pieces of 1 MiB let a large block use several cores. The price is that the broker's
  order of writes is now part of the rules. A handler that ranged over a map used to be harmless, so each run's writes are sorted.
  An order by a hash of the key would have kept the old freedom, for an estimated 0.25 µs. A sum of hashes was ruled out as forgeable.
- **One index covers both generations,** and a sealed block takes over its draft's table. A checkpoint now scans the index and looks nothing
  up, and its deletions walk Pebble once. These were not measured apart: together they account for the checkpoint's fall from 1.68 to 1.19.
- **A record is written once,** to the history, which costs a second sync and so is done only from 32 KiB. It saves 170 bytes a validator, and
  no CPU that the replay can tell from noise. Syncing the log first would have made a damaged last record look like a torn one. With the
  history first and its offset last, damage to either half is still refused.
- **Gaps** spare new dated keys their seeks. In the scenario's profile, Pebble's share of prefetching fell from 2% of a validator to almost nothing.
  The replay shows 0.3 to 0.4 µs against the other variants.
- **A memo** answers for keys that are read in each block and never written. They were 1.85% of the validators at the peak, on 60 ledgers.
  Its gain was not measured there.
- **A draft's slots are 4 bytes, and its entries hold their keys.** Reads and writes took 2.47 and 2.72 µs, against 2.82 and 2.99. The slots
  alone gave 2.67 and 2.83, and the keys alone 2.66 and 3.05.

In the scenario, the last pair of runs gave the store 16.7 s against 22.6, while the rest of the validators took 50.1 and 48.1 s. An earlier
pair, on a quieter machine and before the last changes, gave 11.0 against 17.0, with 32.5 and 34.9. Other parts of Ferry changed between them too.

## Expired keys

Each checkpoint deleted the oldest keys as a range, yet the state went on growing for two more windows. No single range covered a whole table, which
is what lets Pebble drop one unread. A range now reaches back over all that is gone already. In `BenchmarkCalls/dated`, side by side over five
million calls, the state settled at 73 MB against 153, and compaction took 2.4 s against 3.7. A call took 12.0 µs on average after expiry, and 12.4 before it.
Without the change those were 12.7 and 11.4.

`long-run.toml` was cut to 10,000 calls/s for four minutes, with a window of 120 s. The ledgers' CPU a call was 1.17 times as much when old before that
change, and 1.25 times after it. Relays and gateways, which do not age, rose 1.04 and 1.21 times in the same runs, so the machine decided those
figures. Compaction fell from 4.1% of the old window's profile to 1.5%.

The whole scenario, on a machine of its own, then gave **1.35 times, against 1.25 for 7ef977a** on another: one run each. Relays and gateways did not rise, so that is no
noise of the machine. Its old window expires keys six times as fast as it makes them, which the cut runs did not. [A later entry](expired-keys.md) profiles it.

That profile also showed a cost of age that has nothing to do with keys. Before freeing each file of history, a node read its whole span back from the
archive, for 3.7% of its CPU. It now does so before a span's first file, and then reads only what it is about to free.

## What failed, and wrong guesses

- **Incompressible payloads** were thought to be most of S2's cost. They were a quarter: bodies took 0.32 µs to save 8 bytes, small writes 0.54 to save 128,
  and the record 0.39 to save 74. Sampling a long piece first cut the log's compression by about a fifth in the profile, which the replay cannot see.
- **MinLZ** took 0.56 and 0.42 µs on those, for the same bytes.
- **`O_DIRECT` from 128 KiB:** commits took 3.42 and 4.41 µs, against 3.34 and 3.73. It is in `experiments/direct-writes`.
- **Clearing a draft's table just before use** was to keep it in the cache. Probes still cost 50 ns each, because a block's own work evicts it.
- Writing to a new table before reading it, to fault each page once, moved the time in the profile and saved little.

## The roofline, and what is left

SHA-256 of the writes takes 0.5 µs, S2 0.9, the kernel about 1, and about twelve cache misses that cannot overlap another 1.2. With sorting and
copying that is about 4.5 µs, or 18 µs a call, where a quiet machine now measures about 40. Most of the difference is cache misses in the draft's table
and the index, and it falls only with the number of keys that a call touches.

A payload is written three times for each validator of a call: in its batch and its delivery among the recent blocks, and in its segment's body in the log. Those
transactions and bodies are 1,130 of the 1,250 bytes that 5 KB allows. So the target needs a log of inputs, or of several blocks' writes merged, in which bodies die unwritten. We
estimate 4.9 to 5.1 KB for those, and did not build them. A restart would run many blocks again after they were shown, and a node that is more than two generations
behind would have to copy the state, since no peer could give it writes that it can check.

# Forgetting without running anything twice

Each call left a key, a record and a part of a link in the state for good. These are the bytes of keys and values that
both ends' states grow by, for 256 calls a block with results of 36 bytes, once the window and the ring of links are full.

| | One pair | 256 pairs |
|---|---|---|
| Before | 206 | 205 |
| Own keys | 31 | 33 |
| Dated keys | 0.01 | 2.2 |

## The horizon

The plain horizon is the block's time less the window. It refuses a key that has only waited out an outage, and every
key after a jump of the clock. Ours rises just past the dates that were really deleted, so it refuses nothing that it could
still tell from a resend.

A key is queued when its call ends, not when it is saved. So deleting needs no read to see whether the call is open.

Sessions were to have a signed expiry. A busy gateway would then have to drain its batches to change sessions. A session
signs its start instead, and is forgotten behind a horizon of its own once it has rested for a day.

## Finding a settled call

| Option | Why not |
|---|---|
| Keep the record for the window | Every record would reach the tables, and then need a tombstone. |
| A record for each pair and block | Most pairs have one call in a block, so that is a record a call. |
| Pointers from each outcome to the one before | Finding an old index would read many blocks. |

Chosen: a pair collects the heights in its own record, and moves them to a page at 64 bytes. That is the 2.2 bytes above.
A forgotten key is searched for near its date. Keys whose calls settle far from it are kept, so the search is bounded.

## Links

A horizon alone would never catch a source restored from an older backup. One link in 1,024 is kept for that. The rest
go round a ring, which needs no deletions.

## What it costs

Two simulated ledgers, 20,000 pairs, 30,000 calls a second for 150 s, a window of 40 s. One run each, while other programs
kept 10 to 16 of the 32 cores busy.

| Keys | Ledgers' µs a call, 10 to 40 s | 110 to 148 s | Bytes written a call, 110 to 148 s |
|---|---|---|---|
| Own | 23.2 | 25.7 | 1,248 |
| Dated | 24.1 | 28.7 | 1,789 |

The guess that dated keys would be the cheaper was wrong at this size. Once deletions run, compaction takes 18% of the
source. Deleting a range of dates at once is the thing to try next.

## The block itself

At the peak the broker's own code has no hot spot. What could go was work for each segment: a delivery's proof was hashed
again after every block and in its own, and each prefetch allocated. `BenchmarkMesh`, three runs each:

| | µs a call | Allocations a block |
|---|---|---|
| Before | 13.8 to 15.3 | 2,342 |
| After | 10.7 to 12.2 | 742 |

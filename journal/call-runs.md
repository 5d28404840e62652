# One record for a run of calls

## The problem

Executing blocks is 37% of a validator at the peak, and most of it is first touches of memory. [Tuning](broker-speed.md) had left no function
that stands out, so the aim was fewer records for each call. A pair carries its first two open calls in its own record. Each further one
had a key of its own: a write when it was saved, a look-up when its receipt came, and a deletion. On a hot pair that is two of a source's three
writes. By the popularity of the peak's pairs, we estimate that half of its calls are such.

## The options

| Option | Why not |
|---|---|
| Fixed pages of 32 indexes | A pair with three calls a block would write its page ten times. |
| A run for each block, found by searching back from the index | A pair whose receipts trickle in would search for each one, through keys that are absent and so cost a seek. |
| Writing the rest of a run again whenever part of it settles | Up to 3 KB for such a call. |

Chosen: a run for each block, of 32 calls at most, and the pair's record counts the settled calls of its oldest run. So a receipt finds its run
in one look-up. Only look-ups by clients, cancels, and receipts behind a backlog search back. An entry has its position, so the last one knows
which key to delete. A record of rules 2 reads as a run of one, and the prefetching of a backlog's records could go.

## The gain

Both builds ran side by side on a busy 32-core AMD EPYC VM, and then changed cores.

| | Without | With |
|---|---|---|
| `BenchmarkCalls/dated`, both ends, 39 calls a pair and block: µs a call | 11.74, 11.58 | 10.80, 10.48 |
| Its bytes written a call | 455, 451 | 451, 449 |
| `BenchmarkColdBlock`, 2,490 steps: ns a step | 3,987, 3,183 | 3,012, 2,918 |
| 15,000 steps | 2,363, 2,394 | 2,562, 2,074 |

So it saves 9% of the brokers and stores on busy pairs. The cold benchmark leaves out the digest, the commit and the checkpoint, and its noise hides the rest.
One run each of `one-pair-replicated` gave 90 and 88 µs a call, on cores that other work shared, and shows nothing.

## What is left

These are shares of the 60 validators' profile in `consortium-small` afterwards. None would halve anything.

| | Share | |
|---|---|---|
| Handlers, with their reads | 13% | An app's key is not known before its handler asks, so its three misses are serial. |
| Merkle trees | over 4% | Fixed by the formats on routes. |
| S2 | 3.1% | It saves about 0.8 KB a call. |
| Probing the draft's table | 3.3% | |
| Packing writes, and their digest | 3.8% | |
| Writing the recent blocks | 2.6% | It allocated a buffer for each record, and now keeps one. |

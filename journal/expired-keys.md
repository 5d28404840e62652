# What an old ledger pays that a young one does not

## The problem

With the client's dated keys and a window of 120 s, a call in `long-run`'s old window cost 1.35 times one in its young window. The aim was 1.1.
That was one run, with no control and no profile.

`scenarios/expired-keys.toml` is that run cut to seven minutes, at the same rates, and `expired-keys-control.toml` is a young network that
runs beside its old window. Both shared six cores of a 32-core AMD EPYC VM with other work, and kept their data in memory. They gave **1.44**.

The old validators took 25 s more than the young ones' 52 s, and expired keys were only about half of it:

| | Seconds |
|---|---|
| Reading the busy stretch's blocks back from the archive, twice, before freeing them | 6.9 |
| A checkpoint's search for each deleted key | 6.3 |
| Compaction | 3.7 |
| Reading quiet pairs and their apps' records from Pebble, at an estimated 7 µs each | 3.4 |
| The rest, with each deletion's write, digest and place in the index | about 5 |

## The runs

Each row is one pair of runs, and adds to the row above. The machine's load moved, so only the ratios can be compared.

| Change | Old, µs | Young | Ratio |
|---|---|---|---|
| None | 197.0 | 136.5 | 1.44 |
| A second's keys go in one write; a span is read back once, and streamed | 154.7 | 136.6 | 1.13 |
| The memo outlives checkpoints; [calls in runs](call-runs.md) | 149.1 | 128.9 | 1.16 |
| The same, starved so that it refused a third of the busy stretch, which flatters it | 160.8 | 150.8 | 1.07 |
| A checksum in place of the second SHA-256, and a variant of the memo that was not kept | 207.3 | 186.8 | 1.11 |
| The same with another variant | 193.8 | 173.3 | 1.12 |

So it ends at **1.11 to 1.12, just short**. The profiles tell each change's own gain better than the ratios do. The checkpoint's search went, and so
did over half of the compaction. Freeing fell from 6.9 s to 2.4, and to about 1.2 with the checksum. The extra reads fell from 3.4 s to 1.2.
Forgetting itself is now 0.4 s. What remains is spread over those three and larger records, and I think that most of it would be there under any keys.

The last two runs used CRC-32C, which a lying node could match. What was kept is `maphash` under a seed that stays in the process. Timed alone, it does 7.5 GB/s, against 20 and SHA-256's 1.3.

## A second's keys in one write

A key's record begins with its date, so one second's keys are neighbours.

| Option | Why not |
|---|---|
| Delete a second once all its calls have ended, with no queue of keys | One open call would keep the whole second. A dead peer would then grow the state by all the other peers' traffic. |
| Keep an open call's key apart, and move it at its end | Two more writes for every call. |
| Let each store drop whatever is behind the horizon | Keys that must stay lie among the others. |

Chosen: the queue of ended keys stays, and each second gets a record that counts its keys that are not in the queue. When a key falls due, the horizon
has passed its date, so its second can gain no more. If the count is zero the key is passed over, and the record is deleted with the last. Otherwise the key
is deleted alone, as before. So a key may outlive its window by the three minutes over which its second's calls can end.

The store takes that one deletion for a range at its next checkpoint. Nodes checkpoint at different times, so the broker does not believe
a key behind the horizon unless its second's record is there, and an export leaves such keys out. Seconds from before an upgrade have no count,
and a store that cannot drop ranges, such as a Cosmos chain's, has no seconds at all.

## What failed

- **Keeping dated keys out of compactions.** Tables of successive checkpoints overlap in one second, so each key is compacted once. In a model of
  480 blocks, compactions read 163 MB. Ending their tables at the dated keys' bounds gave 135, trimming tables under a range 139, and both 108.
  That is about 1% of a call, for two experimental options of Pebble, so neither was kept.
- **A memo that only reads fill,** and **one with four times the slots.** I took the remaining reads for collisions. They were 4.2% of the source's
  validators before, and 5.5% and 3.9% with these, and the larger memo added 0.6% of garbage collection. I did not find what they are.
- I expected the keys to be nearly all of it. The archive and the quiet pairs were two fifths.

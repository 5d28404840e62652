# Off-site blocks, and coming back from the bucket

## The problem

A member that lost its site lost its ledger. A model that had written none of Ferry showed this on real processes, with the keys, the network file, the bucket and a backup from ten seconds before.
The bucket had records of old blocks, but no state and no writes. `restore` rightly refused the backup, and forcing it split an outcome.

## What a copy holds

| Option | Why, or why not |
|---|---|
| The transactions and the decision, to be executed again | One copy would prove itself by its precommits, and could be uploaded while the votes travel. But a restore would need every old contract, would take as long as the handlers did, and could not list calls without them. |
| **The record and the writes** | Chosen. It is what a node that is behind takes from its siblings, so the same code checks it against the state statement. |

## Who writes it

A validator must *know* that a block is off-site before it signs. Only the first of these was built.

| Option | Uploads, of four validators | Delay |
|---|---|---|
| **Each writes its own copy** | 4 | The third fastest upload. A hung one costs nothing. |
| One writes, and the others read it back | 1, and 3 downloads | Two round trips in a row, and a timeout when the writer is down. |
| *f* + 1 write, and the rest sign on seeing their signatures | 2 | One more hop, and a timeout whenever one of the two is down. |

Each writing its own has a second use. The last block has no attestation in the bucket, since that comes with the next block. But if it was attested, at least *f* + 1 honest validators have written it. So
*f* + 1 signed copies prove it, and with fewer it was never shown to anyone. A ledger without off-site blocks copies a block after its attestation, so there only *f* + 1 validators write.

The watermark moved with the signature. At first sight it could stay before the upload, but a machine that lost only its data disk would then show a block that the bucket never got, and `restore` would refuse for ever.
Now a watermark means that this node's copy is there, and `restore` takes a lone copy of a height that a watermark shows.

## Proving a checkpoint

No block commits to the whole state, so a node that catches up believes *f* + 1 validators. A checkpoint is the same chunks under the same rule, with signatures in place of links. A chunk's hash is its key and
gives its name, so the validators share one copy. Each signs only chunks that it has written or read back.

They must choose one block without talking.

| Option | Why not |
|---|---|
| Every so many blocks | A block weighs from 1 kB to 96 MiB. |
| A counter of bytes in the state | It is exact, but changes every ledger's blocks for the sake of those with an archive. |
| Blocks whose hash is low | Gaps are exponential, so one restore in twenty would replay three times the usual. |
| **Powers of two of block time, and what the bucket has** | Chosen. Validators with different periods still meet, and one that is early only wastes a checkpoint. |

A checkpoint is due when the later blocks weigh half the state. So the bucket gets at most twice their weight again, and a restore reads at most one and a half times the state, plus one period of blocks.

## What it costs

`go test ./harness/sites -run Cost -cost 5s -burst 1000` runs four validators with 100 ms blocks, a simulated peer with 40 ms blocks, and MinIO, all on one AMD EPYC of 32 cores. Eight lanes each send 1,000 calls of 200 bytes, and wait for them. So the rate
shows how long a round takes, and is no limit. These are the ranges of three runs. The last three columns are from a machine that ran nothing else, and the first from a busy one.

| | A lone call, median | Calls a second | The nodes' CPU a call | Bytes put a call |
|---|---|---|---|---|
| No archive | 69 to 70 ms | 38,400 to 40,200 | 56 to 61 µs | 0 |
| An archive | 69 to 70 ms | 38,600 to 40,000 | 69 to 74 µs | 927 to 973 |
| Off-site blocks | 70, 71 and 99 ms | 33,700 to 35,400 | 77 to 81 µs | 1,723 to 1,774 |
| Off-site blocks, with 30 ms added to each request | 149 to 150 ms | 25,800 to 26,200 | 79 to 83 µs | 1,749 to 1,826 |

Off-site copies have since gained [the block's transactions](bugs/restore-drops-a-block-with-one-copy.md), which adds about two thirds to their bytes.

A call has two blocks at its source, so it waits for two uploads, and the peer's blocks round that up to 40 ms. The second row includes the spans, which an archive had before. How much of it is new was not measured.

The first figures for a lone call were 147 ms with any archive. That was no cost of the copies: until its first span is whole, such a ledger makes a block in every slot, and so saves none.

With 10.3 million calls behind it, every disk of that ledger was destroyed under load, twice in a row. `restore` took 2.6 and 2.5 s, with a state of 199 MB and all of the history checked, and a new call had ended 4.5 and 3.9 s after it began.
That was one run, on the busy machine, with `-destructions 2 -burst 2500 -calls-before 10000000`. A bucket behind a slower link takes as long as those bytes do.

## What went wrong

- **The last call could not be proved from the bucket.** A block's attestation travels in the next block's copies, and an idle ledger makes none. A validator now writes it apart if no block follows within a second.
- **`restore` took a backup that the bucket had gone past,** if no peer had seen the later blocks. It looked only at whole spans.
- **A node that had just joined could not restore.** It could open the new checkpoint, and not the copies of the earlier blocks of that span. The first checkpoint for a list of nodes now comes with those blocks' records. A model that followed the manual found this, and the next.
- **`member init --archive` put the bucket's address in the public file.** It now goes beside each node's keys, where a node keeps what its siblings tell it.
- **A copy that was dropped stayed missing behind the next checkpoint.** A checkpoint was taken to heal the hole, but it replaces only the writes, and `restore` refused for want of the records until their span was archived. On an idle ledger that is ten hours.
  Refilling the queue from the store would have covered overflows, and not restarts. So each validator now looks once for the copy of every unarchived block, from 192 before its start, and owes the record of each that it misses until it has written that.
  To go back to the last archived span instead would upload a whole history twice after an upgrade to rules 5. The test showed two more faults: a record without writes passed for a copy after a checkpoint, and a reader ignored the records that a new generation wrote for the one before.
- **MinIO keeps deleted objects for five minutes,** which at 35,000 calls a second was 12 GB.

## What remains

- Four validators upload a block four times, and a hundred would upload it a hundred times.
- The upload begins only once the block is decided.
- A simulated ledger has no copies, since it has no generations to restore it into.

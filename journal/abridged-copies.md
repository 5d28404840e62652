# Abridged copies

## The problem

Two ledgers of four validators, with 200 calls a second of 5 KB that are echoed, uploaded 25.1 MB/s. A proxy in front of their bucket counted that. Each validator's copy of a block has its
transactions, so that a restore can run a last block again, and also its writes and its record. A call is in a batch and in a segment, and a result in a delivery and in an outcome.

The floor is each payload once in each copy: 12 MB/s here. The history's spans and the checkpoints add about 0.8.

## The options

| Option | Why not |
|---|---|
| Leave the transactions out | A restore could no longer prove a last block of which too few copies are left. |
| Let only a third of the validators upload | The fence rests on each signer's own copy. |
| Compress the copy | The repeats may be megabytes apart, among bytes that do not compress. And no earlier release could read any of it. |
| Let the writes and the record quote the transactions, as the log does | Every restore would rest on the new format, and the last release would take each copy for damaged. |
| Let the transactions quote the writes and the record | Chosen. |

Only a restore that runs a last block again, or a validator that finds its own name taken, reads the transactions. So they are put together only then, and are checked against the decision as before.
They are in a field that the last release passes over, and its readers find the record and the writes unchanged. It could not run such a block again, so only fenced copies have the field, and those begin with rules 7.
Quotes may stand for no more bytes than their sources have, which bounds what a planted copy can cost.

The search is the log's, with more credit. A payload under about 400 bytes may be missed, and is then there twice.

## The result

| MB/s, over 20 s | Before | After, in two runs |
|---|---|---|
| The source's copies | 16.19 | 8.25 and 8.24 |
| The destination's copies | 8.02 | 4.12 and 4.12 |
| Spans and checkpoints | 0.86 | 0.74 and 0.77 |
| All | 25.07 | 13.11 and 13.13 |

The target was 13. Copies are within 3% of their floor, and the rest of them is attestations, keys and proofs.

Under rules 8 this holds only for small blocks. A larger one is copied as [shards](shards.md), with no transactions.

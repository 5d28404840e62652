# Shards

## The problem

Every validator uploaded the whole of each block before it signed, with the block's transactions. On `full-hub`, whose bucket takes 200 MB/s, d3d813ff uploaded 39 KB for a call of about 4.
So [a hub's turn](where-the-time-goes.md) grew with the load until it never ended: the hub carried 14 MB/s, and not 27.

The [fence's invariant](gates.md) had to stay: a block is attested only if every later recovery will read it, with under a third of the seats lying or lost.

## The design

Of 3*f* + 1 seats, an attested block has *f* + 1 sound signers. So each writes one shard of a Reed-Solomon code of which any *f* + 1 are enough. That is 7/3 of the block for seven seats, and twice it for four.

- **Only what the state statement fixes is coded:** the writes, outcomes, verdicts, offers and logs. Results and notices have sentences that no hash covers, and two releases may word them differently. One differing byte would leave two sets of shards that do not join. So those go in each validator's head, with the rest of its record, its note and the decision.
- **A sharded copy has no transactions.** They were there so that [a lone copy](bugs/restore-drops-a-block-with-one-copy.md) could be run again, since one validator's word proves nothing. A block that can be joined has the word of *f* + 1. This saves more than the code does, since a call that a contract serves is in no write at its destination. It also takes [abridging](abridged-copies.md) off the path, whose search would otherwise have become part of the format.
- **The head has the hash of every seat's every piece.** One sound head then tells true pieces from false, whoever stored them. A head's layout is not signed: a liar's gives false writes, which the state statement refuses as it does a liar's whole copy.
- **The head has today's name and form, and the first piece.** So the conditional create, the gate, and [the walk](one-reader.md) are unchanged, and a shard of up to 1 MiB is still one request. Further pieces go at the same time, under names that their hashes give. The gate is read once all have landed.

## The price

A crash in the middle of the uploads can leave under *f* + 1 finished shards. So can a lost store, or a replica that lags, and the block may then have been attested.

| Option | Verdict |
|---|---|
| Always a doubt | An ordinary loss of the site under load would take `--accept-loss`, and make a lossy generation. |
| No doubt if the gates cover a quorum | Unsafe once a store is left out. The model's mutant `FEW_ARE_NONE` shows it. |
| **No doubt if 2*f* + 1 seats whose gates are here have no finished copy** | Chosen. One of those is sound and in any quorum. It is the count by which a spare denies a block. A lost store counts for nothing, so *f* lost and *f* lying seats together give a doubt, and never a silent loss. |

So a lone shard restores nothing, and someone who deletes all but *f* shards of the last block from the original bucket makes it look unattested. The same was true of deleting all its copies. Members that have seen the block still stop that restore.

The validator of a finished shard may have signed, and its watermark is then ahead of the restored data. `restore` takes that one mark back, after its stops. It does so only if that node's own shard is there, which it knows by the gates in `gates.json`. So a machine whose shard has been deleted still refuses. A node with such a mark that is not restored, and is to copy from the others, asks for its watermark to be moved aside.

`spec/gate.pml` had all this before the code did.

# After a bucket was replaced, the next lost bucket made the ledger unrestorable

An independent tester, a model, gave each of four nodes a bucket, and kept one node down while a call of 100 KB was confirmed. It then replaced another node's bucket as the manual says, and `doctor` found nothing.
When the site was later lost with one of the four present buckets, `restore` refused even with `--accept-loss`. It was wrong in 3 runs of 4, and again when the fix was tried beside it. No release has shards.

**Cause.** A survey asked whether the archive could be restored now, and not whether it could after the losses that it must bear. The block had two shards left, which is just enough, so no checkpoint was due for about 500 blocks.
The same mistake was in five more places, which were found by reading:

- Manifests and heads were counted by validator. A single bucket that became one of four had a quorum's, all in one store.
- A head counted without its pieces, so a block that was copied during a move could pass for whole.
- A node that had the head of its own shard owed no record of a block before the checkpoint.
- An idle ledger with off-site blocks never looked at its archive after a start, and later only at the blocks that it had already checked.
- "The archive has moved" waited for the spans alone, and `doctor` said nothing of a move.

**Fix.** One rule, in `offsite/margin.go`, judges manifests, chunks, blocks and owed records: what is left without the fullest stores that may be lost must be enough. Heads count together only if they have equally many pieces, since any *f* + 1 of them include a signer's.
A fenced validator applies it to every attested block, idle or not, and asks for the blocks that a checkpoint takes. It looks more often just after a start, since the others may not have moved yet.
A move ends only once the node has found the archive whole up to the last block that it had signed, and is `few copies` until then.

Asking for a quorum's heads, as the tester proposed, would have mended the first case alone. Reading a head to learn its number of pieces would cost a request for each block.

**Cost.** A survey has one more listing for each 256 blocks. An idle ledger makes a few blocks after a move, or when a store falls silent. A spare now surveys once a minute too.

**Test.** Those of `internal/engine/offsite/margin_test.go`, and `TestAMoveIsATroubleAndDoesNotEndUntilTheLedgerCouldBeRestored`.

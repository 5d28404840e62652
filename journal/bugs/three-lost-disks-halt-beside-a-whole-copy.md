# Three lost disks halt a ledger beside a whole copy

An independent tester, a model, emptied three of four validators after a rotation. The ledger halted until it was restored from the fourth. No call was lost.

**Cause.** An empty node takes a state, or blocks from before a rotation, only on the word of over a third of the validators.

## The fix

- **From the one node's log.** If the validators in office have attested its last block, that block's hashes prove all the earlier ones, whoever attested those. An empty node reads the chain once to see that, and again to take it. The tester's script now passes.
- **From the archive.** Once a quorum of the validators has been empty for 3 s, each rebuilds its data as `restore` would, and starts afresh on it. That is like a backup which was put back, so it begins no generation and stops nobody. It works after an earlier recovery too.

A node trusts less than an operator's `restore` does.

| It refuses | Since |
|---|---|
| A checkpoint of earlier validators | Retired keys can sign a false state beside a true block. |
| A generation that is stopped, or that no other node is in | A recovery is under way, and these nodes are to follow it. |
| A last block that no node has decided | Nobody would have its precommits, and the next block needs them. |
| An archive without off-site blocks | It may lack confirmed blocks. |

To copy the checkpoint inside the engine was not built. The history before it would then need a second way of being joined, beside the one that `restore` has.

**Cost.** Up to three nodes read the whole checkpoint, where one could have served the others.

**Tests.** `TestThreeEmptyValidatorsCopyTheFourthAfterARotation`, the two tests of a lone peer beside it, `TestANodeTakesNoCheckpointOfRetiredKeys`, and those in `harness/sites/refill_test.go`.
With no off-site blocks and a trimmed log the bug stays, as `TestThreeEmptyValidatorsCopyAFourthThatHasTrimmedItsLog` shows.

## Why the nodes must not go on otherwise

1. The fourth node is sound. It shows blocks that the first validators attested, their rotation to the present set, and no later block.
2. The fourth node is the one faulty validator that a ledger of four may have, and holds the retired keys, which need not be guarded after 14 days. It shows other blocks, attested by the same keys, and the same rotation.

Both chains verify, and three that have only their keys have nothing to compare them with. A rule that copies the first copies the second, and the present validators then sign on top of a forged state. That turns a halt into wrong answers.

Where the present set has attested a later block, or a watermark that was kept names one, its hashes do prove all that came before.
That helps only until the logs are trimmed. A block commits to its writes, and not to the whole state, so after that a true state and one with a changed balance come with the very same attestations, and no retired key is needed.
A whole fix needs a hash of the state in each block, which is another design of the store.

Only the operator can know that the fourth node is sound. `ferry restore` is that word, and the nodes' error names it.

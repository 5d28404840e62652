# Three lost disks halt a ledger beside a whole copy

An independent tester, a model, emptied three of four validators after a rotation. The ledger halted until it was restored from the fourth. No call was lost.

**Cause.** An empty node takes a state, or blocks from before a rotation, only on the word of over a third of the validators. The bug is open, and `TestThreeEmptyValidatorsCopyTheFourthAfterARotation` shows it.

## Why the nodes must not go on

1. The fourth node is sound. It shows blocks that the first validators attested, their rotation to the present set, and no later block.
2. The fourth node is the one faulty validator that a ledger of four may have, and holds the retired keys, which need not be guarded after 14 days. It shows other blocks, attested by the same keys, and the same rotation.

Both chains verify, and three that have only their keys have nothing to compare them with. A rule that copies the first copies the second, and the present validators then sign on top of a forged state. That turns a halt into wrong answers.

Where the present set has attested a later block, or a watermark that was kept names one, its hashes do prove all that came before. So a ledger that still has the writes of every block could be copied safely, by reading the chain backward first. That is not built.
It would help only until the logs are trimmed. A block commits to its writes, and not to the whole state, so after that a true state and one with a changed balance come with the very same attestations, and no retired key is needed.
A whole fix needs a hash of the state in each block, which is another design of the store.

Only the operator can know that the fourth node is sound. `ferry restore` is that word, and the nodes' error names it.

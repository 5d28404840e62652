# A liar and a laggard could end the history at a new bucket

`spec/move.pml` showed this, and a Go test then did. A faulty validator and one that lacks the last block are enough to sign a new bucket's first checkpoint. If the ledger was lost before any other had copied a block there, a restore ended at that checkpoint with no doubt, and lost a confirmed block.

**Cause.** A quorum of gates proves that no later block is signed without this bucket. It said nothing of the blocks signed before those gates were opened.

| Option | Judgement |
|---|---|
| A quorum signs the first checkpoint | A reader cannot tell which one was the first, and every validator would write the state. |
| A validator copies its last block before it opens a gate | It ties the gate to the format of copies, and one copy may prove nothing. |
| **A gate says up to which block its validator had signed** | Chosen. The watermark knows that. |

**Fix.** If one gate names a later block than the archive has, a reader needs a quorum of gates that do not. Starts, restores, vouches and settlements all ask that. A liar's high number alone holds up nothing.

With the liar among the signers, the model then showed a second fault. A seat that has opened its new gate and not yet closed its old one counted at both places, so two recoveries with different kits could both go on. A new gate now counts only once its validator has tried to close the old one.

**Cost.** A restore in the middle of a move can need `--old-validators-gone`. Each reading of the archive's end also reads the gates. A liar and a validator that has no gate can together keep an archive in doubt.

**Tests.** `TestALiarAndALaggardDoNotEndTheHistoryAtANewPlace`, `TestNoTwoRecoveriesGoByTheTwoPlacesOfAMove` and the model, in which the liar now signs checkpoints. It was not shown on real processes.

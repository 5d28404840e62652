# An overruled order makes a settlement doubt a whole archive

An independent tester, a model, carried out an order, gave it up, and overruled it with `ferry proceed`. The ledger ran on with off-site blocks, and was later lost. `settlement sign` said that its whole archive lacked later blocks, and signed only with `--roll-back-rest`.

**Cause.** [An earlier fix](bucket-from-before-a-shown-order.md) made a member's word of an order count against an archive. The notes that overrule an order are only on the nodes' disks.

**Fixed in part.** The command no longer says that the copy lacks blocks, which it cannot know. It says that the copy is from before a reseat unless that order was given up.

**Still open.** It still refuses without `--roll-back-rest`. A fix needs those notes in the archive, and has not been tried. Later blocks of the former validators are no such proof, since they may have run on while cut off. To undo the earlier fix would let a settlement roll back executed calls.

**Test.** `TestAnOverruledOrderHoldsUpNoSettlement` asserts the wording and the way through, and shows the refusal as an expected failure.

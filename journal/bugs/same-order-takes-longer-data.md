# An order was carried out again on longer data

An independent tester, a model, reseated a ledger at block 5, had it confirm a call at block 8, and lost the disks of its node and its gateway. Another node's disk from before the reseat then turned up, with 20 blocks. `restore` took the same order with it, so the call was lost and its index given again. The last release does so too.

**Cause.** The command weighed only those of the new validators' blocks that were above the data's last. It also passed over a member's word of the order that it was given, whatever data that had been carried out on.

**Fix.** That word counts as another order's does, if its generation began at or below the data's last block.

**Cost.** To begin again on longer data takes a `ferry vouch`, or `--accept-loss` with an archive, even if the new validators never started.

**Test.** `TestAnOrderIsNotCarriedOutAgainOnLongerDataUntilAVouch`.

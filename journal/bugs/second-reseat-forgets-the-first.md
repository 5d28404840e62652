# A second reseat dropped the calls confirmed after the first

An independent tester, a model, reseated a ledger on one node, had it confirm a call, and stopped it. A second order was then carried out on another node's data, from before the first. The call was lost and its index given again, though every witness had answered.

**Cause.** A command weighed each answer only under the data's validators. That covers a rotation, which they attest, but they attest nothing of a reseat. The command also passed over the members' word of the first order.
The last release refused only because its order named one set to replace. An order now names both, so that it can correct one that was never used.

**Fix.** `restore` and `settlement sign` also weigh the answers, and the gateways' files, under each set that may have followed: the later ones in the network file, and those of the admins' orders that a witness shows.
A restore also refuses if a member shows that another order was carried out, since its validators may have stopped before they showed a block. That goes for [an archive too](bucket-from-before-a-shown-order.md).

To count every attestation that cannot be verified was no fix, since any member could then hold up a recovery.

**Cost.** If the first order's data is all lost, the second takes a `ferry vouch`, even if no call was confirmed. So it does if the validators of an unused order forge a block.

**Tests.** `TestNoRestoreGoesBackBeforeAReseatUntilAVouch`, `TestASecondOrderHeedsAFirstThatHasShownNoBlock` and `TestARestoreHeedsLaterValidatorsAndNoEarlierOnes`.

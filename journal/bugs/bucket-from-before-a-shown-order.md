# A restore took a bucket from before a reseat

An independent tester, a model, reseated a ledger with off-site blocks, and had it confirm a call while its peer was down. A second order was then carried out on a replica of the bucket from before the first. The call was lost and its index given again, though the peer showed the first order.

**Cause.** A member's word of an order did not count against an archive, which was taken to be whole or else refused. But a stale replica of an archive with off-site blocks looks whole. `settlement sign` had the same gap.

**Fix.** That word counts against every copy, until the operator gives up what the archive lacks.

**Cost.** If an order's validators never wrote to the archive and their data is lost, the next restore takes `--accept-loss`, and a settlement `--roll-back-rest`.

**Tests.** `TestAnArchiveFromBeforeAnOrderTakesAcceptLoss` and `TestASettlementRollsNothingBackOnAnArchiveFromBeforeAnOrder`.

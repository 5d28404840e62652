# A restore ignored a bucket that the ledger had once left

A tester, a model, moved a ledger to its replica and back, and later lost the bucket. `restore` passed over the replica's address in the network file. With a kit from between the moves, it named the right bucket and then passed over that.

**Cause.** A file that named a former place was always taken for an old one.

**Fix.** The files cannot tell the two cases apart, so `restore` reads the gates. The former place counts if it has the present one's open gates and none of its own, or if the present one's were closed for it by a later move than the kit knows of.

**Cost.** A restore whose file names a former bucket waits up to 5 s for each of the two that is silent. It then goes by its kit.

**Tests.** `TestARestoreGoesOnFromACopyInABucketThatWasOnceLeft` and `TestARestoreFromAnOldKitFollowsTheLedgerBackToItsFirstBucket`. `TestARestorePassesOverAFormerBucketThatStillAnswers` guards the old file's case.

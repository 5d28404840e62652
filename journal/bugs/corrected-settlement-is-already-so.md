# A corrected settlement was said to be applied

An independent tester, a model, found it. A call was rolled back by a settlement, then marked as executed and signed again. `settlement apply` said "already so", and the call stayed rolled back.

**Cause.** The command compared the file only with the calls that were still open.

**Fix.** It also compares the file with the settlements in the admins' log, and refuses one that differs on a call or deal that has ended. A file from before the peer was last heard is refused even if no part of it is needed. The log alone was [not enough](settlement-contradicts-a-receipt.md).

**Test.** `TestACorrectedSettlementIsNotSaidToBeApplied`.

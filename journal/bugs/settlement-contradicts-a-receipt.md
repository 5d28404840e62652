# A settlement that contradicted a receipt was said to be applied

A developer found it by reading. A call that had been executed was added to the file by hand, as rolled back. `settlement apply` said "final", and then "already so", while the call stayed executed.

**Cause.** The ledger passes over a call that has its verdict. The command compared such a call only with earlier settlements.

**Fix.** It looks up each of the file's calls that is not open, and compares its key, reason and result. An earlier settlement counts only if the ledger took its word. A leg of a deal need only end alike.

**Cost.** Applying a file again now reads its calls' outcomes, and fails while their blocks are out of reach. A deal that ends between the draft and `apply`, otherwise than the file says, takes a new draft.

**Tests.** `TestASettlementContradictsNoReceipt` and `TestARefundOfWhatWasExecutedStandsOnlyIfTheLedgerTookItForALeg`.

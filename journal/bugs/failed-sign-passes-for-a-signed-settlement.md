# A `sign` that failed passed for a signed settlement

A tester, a model, had the bucket fail after the first write of `settlement sign`. `restore` then said that the member had signed a settlement, and advised leaving the ledger stopped.

**Cause.** The word that bars further generations must be written before the stops, and so before the signature. It cannot say whether one followed.

**Fix.** The refusal says that a settlement was begun, and what to do if that command failed.

**Test.** `TestOnlyASettlementThatIsSignedStopsTheLedger`.

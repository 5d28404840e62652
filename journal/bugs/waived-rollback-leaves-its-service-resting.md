# A service rested on after its deal's `Rollback` was waived

An independent tester, a model, let a deal expire while its first leg's ledger was down. Its `Rollback` hung and was waived, and the service's calls still did not settle.

**Cause.** `Spares` took a call with no receipt for one whose handler was yet to come. A deal can end without that receipt.

**Fix.** At a source it now asks about any call that has been saved.

**Test.** `TestR23TheRollbackOfADealIsSparedThoughItsFirstLegHasNoReceipt`.

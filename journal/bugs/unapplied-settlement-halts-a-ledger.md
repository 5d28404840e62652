# A settlement that was never applied let one node halt a ledger

A model found it by reading, and it was a known issue. Any node that had the signed file could leave it with the signer's validators, and they stood down.

**Cause.** The file shows what the admin signed, and not what the survivor did with it.

**Fix and cost.** It counts only with [the words of over a third of the survivor's nodes](../applied-settlements.md).

**Test.** `TestOneNodeCannotHaltALedgerWithASettlementThatWasNeverApplied`.

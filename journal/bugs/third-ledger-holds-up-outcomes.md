# A third ledger could hold up a pair's outcomes

A tester, a model, read it in the manual. A `Callback` that returns the error of `ctx.Send` has failed, and the pair's later outcomes waited behind it for as long as the third ledger was suspended, frozen or full.

Under rules 6 the handler is run again at once, and [its call waits in its place](../insisting.md). The tests of R6 in `broker/insist_test.go` show it.

Under rules 8 the same goes for a ledger that is gone, has never answered, or has a full long window that stands still. That entry has the cost. `TestR6AThirdLedgerThatIsGoneHoldsUpNoOutcome`, `TestR6AThirdLedgerThatHasNeverAnsweredHoldsUpNoOutcome` and `TestR6AThirdLedgersFullLongWindowHoldsUpNoOutcome` show it.

**Still open** for a ledger that is retiring or has retired. `TestR6AThirdLedgerThatIsRetiringHoldsUpNoOutcome` shows that, as an expected failure.

# A third ledger could hold up a pair's outcomes

A tester, a model, read it in the manual. A `Callback` that returns the error of `ctx.Send` has failed, and the pair's later outcomes waited behind it for as long as the third ledger was suspended, frozen or full.

Under rules 6 the handler is run again at once, and [its call waits in its place](../insisting.md). The tests of R6 in `broker/insist_test.go` show it.

**Still open** for a ledger that has left or is retiring, and for a long call to one that has never answered. `TestR6AThirdLedgerThatIsGoneHoldsUpNoOutcome` shows that, as an expected failure.

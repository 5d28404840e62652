# A third ledger can hold up a pair's outcomes

This is open. A tester, a model, read it in the manual, and `TestR6ASuspendedThirdLedgerHoldsUpNoOutcome` shows it. A `Callback` that returns the error of
`ctx.Send` has failed, and the pair's later outcomes wait behind it, as their order demands.

The proposed fix saves the call all the same, and then waitlists it or rolls it back. It was not built. A handler that is told nothing cannot choose
another way, and contracts that follow the manual rely on that error: the trade example records it, and awaits a new declaration. A call that the source rolls back alone would
also need an index that its destination never sees. Nothing is lost meanwhile, `ferry doctor` names the handler, and it runs once the third ledger is back.

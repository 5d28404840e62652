# A call that moves to another copy has only the rest of its stall limit

An independent reviewer, a model, found this by reading the manual. It was not shown on real processes. A call that two copies each hold for two thirds of the limit stalls, though the second answers it.

The ledger counts the limit from the call's first hand-over in a round.

It is open. Starting the limit again for each copy would let a call that crashes its worker do so until its deadline, which `TestACallThatEndsEachLifeOfItsWorkerStallsW6` forbids. Starting it again only once needs a new mark in the pair's record, and was not built.

`TestACopyThatTakesOverACallHasAWholeStallLimitW6` in `broker` shows it.

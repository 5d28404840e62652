# A call stayed timed after its stream had ended

A developer, a model, found it by breaking a lone Go worker's connection during calls of 7 s, under a stall limit of 10 s. A call stalled while it waited on the new stream, behind its own unfinished run or the next one.

The old stream had told the ledger that the call was in hand, perhaps only after the new stream's first read. The ledger takes calls from a shift when another gets the baton, and that needed a vote, which was two runs away.

A lone stream now sends a `Leave` for the shift that it replaces, and for one of its own whose bid fails. Under rules 6 the ledger keeps that name, and [releases](../renewals.md#shifts-that-leave) each call that is handed over to it.

**Cost:** one operation for each reconnect, and up to five bytes in the worker's record.

`TestACallOfALoneShiftThatHasLeftWaitsItsTurnWithTheNextW6`, `TestALoneStreamGivesBackTheCallsOfTheOneThatItReplacesW6` and `TestAShiftWhoseBidFailsGivesBackItsCallsW6` fail without the fix.

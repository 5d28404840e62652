# Wrong settlements split a deal that had lost three legs

A model found this by reading, and it was a known issue with a test. The last leg rolled back on its source's leave, and the source then paid.

**Cause.** The leave did not say which legs the source had closed, and did not bind it.

**Fix.** [The leave names them](../two-lost-legs.md#a-leave-names-its-legs), and no correction makes them count.

**Tests.** `TestR29ThreeWrongSettlementsDoNotPartALegFromItsSource`, `TestR29ASourceKeepsToTheLeaveThatItHasGiven` and `TestR29AnySettlementsByGuessPartNoSurvivors`.

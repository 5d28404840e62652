# A row that `reserve` made again had its outcome out of turn

A developer, a model, had left this as a known issue. A call was offered early, and its `reserve` made a row. After a restore a later outcome of that row's pair was written, and only then was the call offered again.

**Cause.** An outcome with no row became a stray, and its pair went on.

**Fix.** The pair's later outcomes [wait for a stray](../books-that-differ.md#outcomes-in-turn) whose row code may make.

**Cost.** They wait for the operator if no code does.

**Tests.** `TestARowThatReserveMakesAgainHasItsOutcomeInTurn`, `TestOutcomesWaitForAnEarlierLostRowUntilItIsEnteredOrGivenUp` and `TestARowThatIsMadeAgainAfterTheOperatorPassedOverItsCodeHasItsOutcomeInTurn`.

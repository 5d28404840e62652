# A trigger on an unsaved row ran again too late

After a restore, the rows that such a trigger had made were made again behind later outcomes of their pairs. That was known. A developer, a model, found while mending it that a new call could also spend what the trigger had paid.

**Cause.** A row with no call counted as new, and waited for the replay's end. But the lost database had had its refusal, and had run its triggers.

**Fix.** A row whose key the ledger has withdrawn is [answered first](../limits-of-a-replay.md#outcomes-that-are-overtaken), and the replay waits for its triggers.

**Cost.** One write for each row that is kept back. A replay may wait a block for each such refusal.

**Tests.** `TestARowThatATriggerOnAnUnsavedRowMakesAgainHasItsOutcomeInTurn` and `TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaid`.

# A trigger on an unsaved row ran again too late

After a restore, the rows that such a trigger had made were made again behind later outcomes of their pairs. That was known. A developer, a model, found while mending it that a new call could also spend what the trigger had paid.

**Cause.** A row with no call counted as new, and waited for the replay's end. But the lost database had had its refusal, and had run its triggers.

**Still open.** Answering such rows first [caused a worse bug](replay-runs-an-unsaved-rows-trigger-too-early.md), and was undone. [The options](../limits-of-a-replay.md#outcomes-that-are-overtaken) have the next one to try.

**Tests.** `TestARowThatATriggerOnAnUnsavedRowMakesAgainHasItsOutcomeInTurn` and `TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaid` are expected failures.

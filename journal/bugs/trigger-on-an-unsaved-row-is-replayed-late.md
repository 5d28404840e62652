# A trigger on an unsaved row ran again too late

After a restore, the rows that such a trigger had made were made again behind later outcomes of their pairs. That was known. A developer, a model, found while mending it that a new call could also spend what the trigger had paid.

**Cause.** A row with no call counted as new, and waited for the replay's end. But the lost database had had its refusal, and had run its triggers.

**Fix.** Answering such rows first [caused a worse bug](replay-runs-an-unsaved-rows-trigger-too-early.md), and was undone. Under rules 8 a withdrawn key now tells its block, and [the replay puts the outcome there](../limits-of-a-replay.md#outcomes-that-are-overtaken).

**Tests.** `TestARowThatATriggerOnAnUnsavedRowMakesAgainHasItsOutcomeInTurn`, `TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaid` and `TestAReplayRunsTriggersOnUnsavedRowsThatCodeMakesAgainBetweenTheSameVerdicts`.

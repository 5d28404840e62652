# A row that could not leave cost its pair its turn in a replay

A developer, a model, followed a lead from reading. A pair with a problem of `sending` was passed over in a replay, though its outcomes could be applied.
Another pair's outcomes then came before the trigger that made their rows again, and were written out of order.

**Cause.** `ferry.is_failing` counted each such problem. But a row that cannot be sent or answered holds up only its own outcome.

**Fix.** It counts only while the pair's next event is the outcome of a row with no answer. Giving up a stuck pair's turns now asks the same function.

**Tests.** `TestAReplayPassesNoPairWhoseProblemIsOnlyALaterRow`, which enters the problem itself, and `TestAPairIsFailingWhileItsNextOutcomesRowCannotBeAnswered` for the case that must still count.

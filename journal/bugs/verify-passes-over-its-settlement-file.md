# `verify --settlement` passed with a file that did not exist

A tester, a model, gave the flag a wrong path for an ordinary outcome, and the command exited 0.

**Cause.** The file was read only for an outcome from a settlement.

**Fix.** It is always read, and the result says if it had no part.

**Cost.** None.

**Test.** `TestVerifyReadsASettlementThatAnOutcomeDoesNotNeed`.

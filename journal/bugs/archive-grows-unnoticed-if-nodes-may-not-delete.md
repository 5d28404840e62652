# An archive grew without end, and only the log said so

An independent tester, a model, listed this from the manual: nodes that may not delete in the archive keep every block and checkpoint there.

**Cause.** A failed pruning was only logged.

**Fix.** A validator that is denied tells `doctor`, until a pruning succeeds. Only the operator can grant the right.

**Test.** `TestAValidatorThatMayNotDeleteSaysSo`.

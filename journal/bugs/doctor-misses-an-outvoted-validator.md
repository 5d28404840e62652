# `doctor` missed a validator that ran blocks wrongly

An independent tester, a model, gave one validator of four another program. It ran 195 of 480 blocks differently from the rest, and `doctor` found no problem.

**Cause.** A node that is outvoted copies the block, and exits only after eight in a row. Until then it said so only in its log.

**Fix.** It reports the trouble `outvoted node` for a day after the last such block, or until it restarts. `doctor`, the metrics and the alert `FerryRunningOut` all show it. A `doctor` of 0.7.0 passes over the new kind.

**Cost.** A contract that is not deterministic can have a sound node reported. The advice names that case.

**Test.** `TestAValidatorThatWasOutvotedSaysSoAfterBlocksOnWhichItAgreed`.

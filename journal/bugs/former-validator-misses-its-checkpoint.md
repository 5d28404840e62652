# A former validator said that a sound archive had lost its checkpoint

An independent tester, a model, rotated five validators to four, and kept the fifth as a spare. A minute later `doctor` failed with `few copies`, for good, and said to replace no disk.

**Cause.** The spare looked for a checkpoint of the set in which it had last had a seat, and the others had pruned that. It writes none, so nothing ended the trouble.

**Fix.** A fenced ledger's node looks under the present validators, and a spare leaves the report to them. That came with [the archive's margin](replaced-bucket-leaves-a-block-without-margin.md), which has the cost.

**Test.** `TestAFormerValidatorDoesNotMissTheCheckpointsOfItsOwnSet`.

# A held call made its ledger look halted

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). The source was down, and the sound destination was reported as halted.

**Cause.** A held delivery counted as work that waits for a block.

**Fix.** The metrics and `ferry doctor` leave out held routes.

**Tests.** `TestAnOldCallWaitsForItsSourceAndHoldsUpNothingElse`, `TestASurveySaysWhichRoutesWaitForTheirSource` and `TestADeliveryThatWaitsForItsSourceDoesNotPassForAHalt`.

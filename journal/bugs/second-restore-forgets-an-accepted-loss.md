# A second restore forgot a loss that had been accepted

An independent tester, a model, accepted a loss, later restored the ledger again from its latest data, and then started a gateway that had been off throughout. Every node exited with `two histories`.

**Cause.** Only the present generation said that blocks had been given up, and a restore cleared that mark.

**Fix.** A restore carries over the first height that was given up, as one more number in the generation's name. It is the same on every machine, since it comes from the source's generation.

**Test.** `TestALossStaysAcceptedAfterAnotherRestore`.

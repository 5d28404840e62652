# A second restore forgot a loss that had been accepted

An independent tester, a model, accepted a loss, later restored the ledger again from its latest data, and then started a gateway that had been off throughout. Every node exited with `two histories`.

**Cause.** Only the present generation said that blocks had been given up, and a restore cleared that mark.

**Fix.** The next restore puts its base's time in the generation's name, and later ones carry that over. No older block counts that a gateway shows, or a sibling passes on. A reseat of data that has made no block since the loss stays lossy.
The cost is that a gateway which was off between those two restores can no longer expose a second history of that time.

**What failed.** The first fix carried the first lost height, and read that block's time. A tester broke it twice: a reseat's block is dated just after its base, and empty nodes have no block to read.

**Why there are two marks.** Both say that a gateway's block from before a loss does not count. `Lossy` stands for a time that no machine knows at the restore, that of the next block. `LostBeforeMs` is a time that every machine knows.
The second also covers what a sibling passes on. To treat the first alike would drop a member's proof that comes through a sibling, just when that must still stop the ledger.

**Test.** `TestALossStaysAcceptedAfterAnotherRestore`, `TestALossStaysAcceptedThroughAReseat` and `TestAnAcceptedLossLeavesAMembersProof`.

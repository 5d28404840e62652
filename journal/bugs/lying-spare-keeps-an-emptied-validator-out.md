# A spare's claim kept an emptied validator out

An independent tester, a model, had a spare claim a far block, long after a restore. A validator with a new disk never caught up.

**Cause.** The node took the recovery for unfinished because its own height was below the base.

**Fix.** No such claim holds a node once over a third of the seats are past the base.

**Test.** `TestAClaimHoldsNoEmptiedNodeOnceTheGenerationHasGoneOn`.

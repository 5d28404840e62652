# Nodes that were cut off denied a settlement

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). One of the survivor's validators and two spares had missed the settlement, and on their word a refunded call ran.

**Cause.** A node was unsure only if it knew of later blocks.

**Fix.** It denies a settlement only while it serves, which takes a quorum. Enough spares that lie can still give that word, if no sound node is in reach.

**Test.** `TestANodeThatIsCutOffDeniesNoSettlement`.

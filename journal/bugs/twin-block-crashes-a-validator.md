# A proposer could crash a validator with a twin of its block

An independent tester, a model, found it. One validator got the proposed block with two more bytes in its encoding, and panicked on a nil pointer once the others had decided the true one.

**Cause.** The two blocks had one hash and different parts. CometBFT then keeps its block, empties its parts, and commits by the hash.

**Fix.** `CheckForm` lets a proposal through only in the one form that a sound proposer gives it. Comparing the encoding, as the tester proposed, is not enough. The hash also leaves out the height, round and block of the parent's commit,
so that commit's signatures are checked as well. A machine that already holds a twin, from an older log or beside older validators, takes the decision from a peer. **Cost:** a look-up for each of the parent's signatures, which a node has as a rule checked before.

**Tests.** `TestABlockHasOnlyOneForm`, `TestAMachineGivesNoDecisionOfABlockWhoseTwinItHolds`, and `TestSeedsWithALiarThatCrowdsTheOthers`.

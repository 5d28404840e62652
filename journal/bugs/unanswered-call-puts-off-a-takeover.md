# A call that a worker left unanswered kept its standby from taking over

An independent tester, a model, ran two copies of a worker that leaves one call for a person to decide, with a stall limit of ten minutes. The second copy took the baton and later died.
The first was offered only that call, and no other pair had moved after 60 s. The third release took over in a second.

[A copy that has lost the baton](second-copy-starves-a-slow-call-among-quick-ones.md) bids only with the oldest call, in case both copies are busy with it. That assumed that it would be answered.

The first fix ended that rule once a vote of the lost shift had come too late. A copy that had left calls on two pairs, and cast no vote since, still looked busy with the older, and waited for it to end.

The guess is now deleted: [an offer with no answer shows nothing](../standby.md), and only votes make a standby wait. That page has the cost.

`TestACallThatIsLeftUnansweredPutsOffNoTakeoverW2` failed without the first fix. `TestACopyThatHasLeftTwoCallsTakesOverW2` was an expected failure until the second.

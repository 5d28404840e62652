# Two accepted moves halted a ledger beyond correction

An independent tester, a model, gave two validators behind NAT wrong consensus addresses, one at a time. The check counted nodes that answered, and a node with a wrong address still does: it keeps the links that it dials itself.

The admin now asks each node whom it sees signing, and counts only a set in which all see each other. One node's list would have let a liar block its own replacement. Letting either end dial would only have put the halt off until the third move.

A change waits until the links are back from the one before. See `TestASecondMoveIsRefusedWhileTheFirstNodeIsCutOff`.

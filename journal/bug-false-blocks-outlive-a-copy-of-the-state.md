# A node kept its false blocks when it copied the true state

An independent tester, a model, brought back a node that had followed a false history and was far behind. It copied the state and the blocks that it lacked, and answered with its own before those. The gateway outvoted it.

Nothing compared the two. Each copied batch must now follow the node's block before it, or the node exits and says to move its data aside. It does so at every start, since the gap stays.

It costs one read for each batch, and the vote of such a node until its operator acts. It does not help where the first block that the node lacks is only in the archive, is a hole, or is of rules 1.
That is still open, and no fix was built. `TestANodeDoesNotJoinItsFalseBlocksToAHole` shows the second case, as an expected failure.

`TestANodeDoesNotJoinItsFalseBlocksToTheTrueHistory` shows it, and I saw it fail without the fix. The tester's case now ends with that exit.

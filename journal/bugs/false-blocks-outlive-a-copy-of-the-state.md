# A node kept its false blocks when it copied the true state

An independent tester, a model, brought back a node that had followed a false history and was far behind. It copied the state and the blocks that it lacked, and answered with its own before those. The gateway outvoted it.

Nothing compared the two. Each copied batch must now follow the node's block before it, or the node exits and says to move its data aside. It does so at every start, since the gap stays.

It costs one read for each batch, and the vote of such a node until its operator acts.

`TestANodeDoesNotJoinItsFalseBlocksToTheTrueHistory` shows it, and I saw it fail without the fix. The tester's case now ends with that exit.

## Where the next block says nothing

That check saw nothing if the first block that the node lacked was only in the archive, was a hole, or was of rules 1. The gap then closed, and no trace of the join was left.

Before a copy the node now writes its last block's height and digests to the file `seams`. Its history is not whole, so it answers nobody, until enough peers or the archive's vouched copy give that same block,
or a next one that commits to it. The first check stays, for a gap that an earlier release left.

Checking before the copy needs no file, but an archive that is down would then keep a validator from voting. Dropping the node's own blocks needs no check, but they may be the last sound copies, and its index and pins rest on them.

It costs one synced write and one more question for each copy. A node whose peers have let go of that block at first answered only once the archive did, which [stopped live calls](unchecked-seam-stops-live-calls.md).
If the block and the next are lost everywhere else, and no pins date it, the node answers nothing until its data is moved aside, and its log says so.

`TestANodeKeepsItsEarlierBlocksOnlyIfTheyAreTrue` takes the place of the expected failure. I saw it and `TestANodeHasNoWholeHistoryUntilTheArchiveBearsItsBlocksOut` fail without the fix.

# With the SDK's app-side mempool, a proposer rejected its own blocks for ever

An independent tester, a model, turned that mempool on, and sent 40 calls of mixed sizes to a chain with a block gas limit. No block followed.

The SDK's proposer runs the ante handler on a transaction, leaves it out if it does not fit, keeps its writes, and goes on to a smaller one.
A gateway's next batch thus got in without the one before it. The vote ran the ante handler afresh, found the gap, and rejected the block.
Nothing changes a mempool but a block, so every round was the same.

The module's admission now has no part in the vote. A decided block still turns the batch down, for no fee, and it is offered again. That is
what happens under the SDK's default mempool, whose vote runs no ante handler. No result of a block changes, so a halted chain goes on once its
validators have this build. The cost is room in one block for the batch that fails. A proposer of our own would have saved that, but would be
one more line for an app to leave out.

`TestAProposalFromTheAppsMempoolIsAccepted` failed at the vote without the fix.

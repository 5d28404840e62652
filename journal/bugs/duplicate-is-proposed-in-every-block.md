# With the SDK's app-side mempool, a duplicate was in every block until it expired

An independent tester, a model, read the blocks of a chain with that mempool and three adapters, after the [last fix](app-mempool-strands-calls-of-several-adapters.md). A transaction that
one had turned down as a duplicate was in each of the next, for no fee: six blocks, and over 40 with the third release's adapters, whose transactions live longer. They were up to a third of a
block's transactions. No call was more than a few seconds late.

That fix assumed that a block takes what it turns down out of both mempools. The SDK leaves it in the app's if the ante handler fails, and relies on the next proposal to fail it again.

A proposer now leaves out what the last block's state alone calls a duplicate or frozen. CometBFT's recheck drops those too, so none is stranded there. It still takes a gap, and the second of two
copies that are both new, since that depends on what else gets into the block. No block's result changes. A proposer with that mempool checks each proof once more, as it did in the third release.

`TestADuplicateThatABlockTurnedDownIsNotProposedAgain` failed without the fix.

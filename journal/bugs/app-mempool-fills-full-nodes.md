# With the SDK's app-side mempool, full nodes filled up

An independent tester, a model, ran three adapters, each beside a full node with `max-txs = 20`, and no fault. After four minutes of ten calls a second, each node had
room for one or two transactions, of any user, while CometBFT's mempool was empty. Calls waited up to 18 s in place of 2, and `doctor` found nothing. With one peer, a
block turned down a duplicate about once in 13 blocks.

The SDK leaves in the app's mempool what a block's ante handler turns down, and CometBFT never rechecks what was in a block. The
[last fix](duplicate-is-proposed-in-every-block.md) had the proposer clean that out, but a full node never proposes.

The module now remembers what it turns down, and takes that out of the app's mempool six blocks later. Nothing that a module is handed leads to that mempool, so the app
names it in `Config.Mempool`. One that does not behaves as before. No block's result changes, and the cost is one more field in the wiring.

The first try took the transaction out at once. `TestAProposalFromTheAppsMempoolIsAccepted` then failed: a batch that only came too early is proposed again from
that mempool, blocks before its adapter would offer it.

`TestANodeThatNeverProposesLetsGoOfWhatABlockTurnedDown` failed without the fix.

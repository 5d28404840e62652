# With the SDK's app-side mempool and three adapters, calls stalled for minutes

An independent tester, a model, ran three adapters and four relays on one validator with that mempool, under a light load and with no fault. Calls
took 60 to 120 s in place of 2, again and again.

That mempool gives the proposer its senders in a random order. When a delivery from one adapter came before the one from another that it follows,
the module's admission called it a gap, and the SDK removed it from the app's mempool. It stayed in CometBFT's, from which such a proposer takes
nothing, and made each new offer a duplicate until it expired. The [earlier fix](app-mempool-and-full-block-halt-the-chain.md) had taken the
admission out of the vote alone.

Now it has no part in the proposal either. The delivery goes into the block, which turns it down for no fee, and so out of CometBFT's mempool. It is offered
again three blocks later, unless the app's [has proposed it again](duplicate-is-proposed-in-every-block.md) by then. No block's result changes. A [short lifetime](busy-chain-strands-calls-in-a-full-nodes-mempool.md) alone would not
have done: each loss would have doubled it.

`TestATransactionThatTheAppsMempoolPutsTooEarlyCanBeOfferedAgain` failed without the fix.

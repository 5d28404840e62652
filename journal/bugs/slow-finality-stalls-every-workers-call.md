# A finality over the stall limit stalled every worker's call

An independent tester, a model, found it. On a simulated ledger with a finality of 32 s, a worker that answered at once never got a call executed.

The limit ran from the block that held the call, and only final blocks are offered.

Under rules 6 a call that has not been handed over gets the ledger's finality on top. So a dead worker's call waits that much longer. See the story "slow finality" in `broker/golden`.

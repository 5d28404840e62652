# A ledger that had been settled with ran what waited in its mempools

An independent tester, a model, took a ledger's quorum away while a delivery waited, and then suspended its other nodes. The peer settled, and refunded three calls. The nodes resumed with that peer in reach, and executed them.

**Cause.** A node [asked for a dismissal](../dismissals.md#nodes-that-make-no-start) only when a client brought it a transaction, and took a source's silence for a denial.

**Fix.** A call [waits for its own source](../dismissals.md#a-call-waits-for-its-own-source), which also says what that costs. Before a node signs a block, it asks the sources of the calls in that block and in its inboxes, unless it has their fresh word.

**Tests.** `TestALedgerThatWasSettledWithDoesNotRunItsMempool`, `TestNoBlockIsSignedBeforeTheSourcesOfItsCallsAreAsked`, `TestANodeSignsNoBlockWhileItJudgesADismissal` on each engine, and `TestARelayBringsTheWordOfASourceThatTheNodesDoNotReach`.

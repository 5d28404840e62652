# A ledger that had been settled with ran what waited in its mempools

An independent tester, a model, took a ledger's quorum away while a delivery waited, and then suspended its other nodes. The peer settled, and refunded three calls. The nodes resumed with that peer in reach, and executed them.

**Cause.** A node [asks for a dismissal](../dismissals.md#nodes-that-make-no-start) only when a client brings it a transaction.

**The bug is open, and no fix was tried.** To ask before filling a block would cover the mempool, but not a proposal that was made before the pause. So each validator must also ask before it votes for a block with an old delivery, without holding up its driver.

**Test.** `TestNoBlockTakesAWaitingDeliveryOfASourceThatHasSettled` shows the first half.

# A dead peer's held call had other peers' calls refused

An independent tester, a model, paused a destination for 5 s while a peer sent it one call and died. A hundred seconds later a third ledger saved 73 of 1,000 calls to the idle destination. The rest were refused as backpressure.

**Cause.** The dead peer's delivery waits in the mempool for its source's word, and never lapses. The pool named every delivery that had waited two blocks as passed over, whatever it waited for. One such name makes a block
count as crowded, so every caller was granted only what the ledger had lately decided. A peer that sent over its intake rate had the same effect, and could keep it up on purpose.

**Fix.** The pool counts a block against a delivery only if an empty block would have taken it. The names are the proposer's hint, so no rule changes. A delivery that waits for the disk still counts, since the disk is short for all.

**Cost.** The pool reads one more record for each lane that has a delivery waiting. A peer that is both over its rate and crowded out is not told that it is behind until it is within its rate.

**Test.** `TestADeliveryThatWaitsOnItsOwnPeerIsNotPassedOver_R30`, which fails without the fix.

# An order was carried out again on older data

An independent tester, a model, reseated a ledger, had it confirm a call, and lost the node's disk. `restore` then took the same order with data from before the reseat, which the manual says it refuses. The node waited at its start, so nothing was lost.

**Cause.** The command weighed no block of the set that it was about to seat, so that further machines could carry out the same order.

**Fix.** It weighs that set's blocks too, after the one that the order adds. A witness may show only that one, and is then asked again.

**Test.** `TestNoRestoreGoesBackBeforeAReseatUntilAVouch`.

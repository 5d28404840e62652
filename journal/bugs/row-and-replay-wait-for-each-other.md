# A cancelled row and a replay waited for each other

A developer, a model, found this by reading. After a restore, the app entered a payment of money that a lost call had taken. The replay could not reserve that call again, and the payment's cancel could not free the money.

**Cause.** A cancelled row got its outcome only after the replay.

**Fix.** It gets it once the operator has passed over an event. It does not before, since its trigger would run out of the ledger's order.

**Test.** `TestARowThatHoldsWhatAReplayNeedsCanBeCancelled`.

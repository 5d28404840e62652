# Clients stayed with a gateway that had lost its store

**Found by** an independent tester, a model.

**How it showed.** One gateway's mount failed. Calls with documents never left, and a result's stalled, though the other gateway was sound.

**Cause.** The gateway called its own trouble `BACKPRESSURE`, which clients take for the ledger's.

**Fix.** It is `UNAVAILABLE`, on which they move. A stream is spared that for its first five seconds, so that its other calls go on if every gateway's store is down.

**Test.** `TestCallsAndVotesLeaveAGatewayThatHasLostItsStore`.

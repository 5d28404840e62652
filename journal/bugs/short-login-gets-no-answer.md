# A login that lasted less than its ledger's finality got no answer

This was a known issue, from the tests of logins by models. With tokens of 2 s and a finality of 4 s, every attempt at a write ended with its token, and the PostgreSQL connector never began to send.

**Cause.** A gateway ended each request at its login's expiry, and a resend needs a final block of its own.

**Fix.** A write that was taken before the expiry may wait for its answer, for the finality delay and three blocks. A stream of calls takes no more, answers those that it has, and then ends. Reads and other streams end as before, and so does everything when a token is revoked or its signer is no longer trusted.

Answering a resend from the final state would need no grace. But the connector withdraws a barred key just to learn the present block, and a `Disband` leaves no record to answer from.

**Cost.** An expired login can hear the answer to its own write for that long. That includes the outcome, if a unary call waits for it.

**Test.** `TestARequestIsAnsweredThoughItsLoginEndsBeforeItsBlockIsFinalA22`.

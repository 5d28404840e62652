# A login that lasted less than its ledger's finality got no answer

This was a known issue, from the tests of logins by models. With tokens of 2 s and a finality of 4 s, every attempt at a write ended with its token, and the PostgreSQL connector never began to send.

**Cause.** A gateway ended each request at its login's expiry, and a resend needs a final block of its own.

**The first fix** let a write wait for the finality delay and three blocks past its login's expiry. A second reader, a model, saw that this broke N4, which says that requests and streams end at expiry. An expired login could even hear a call's outcome. It is undone.

**Fix.** Every request ends at its expiry again. A resend takes over the operation of an attempt that was cut, as a call's resend always has. That needs the same token and the same bytes, an operation that is still unanswered, and a new login that is also too short.
So a login of an ordinary length runs its resend afresh, as in 0.7.0.

Answering a resend from the final state would need none of this. But the connector withdraws a barred key just to learn the present block, and a `Disband` leaves no record to answer from.

**Cost.** If the answer comes between two attempts, the next begins again. A call with `after` takes over only a success, since its resend may succeed where it fails. So under such a login it never hears its ledger's refusal, as in 0.7.0. I first left those calls out, and the tester's script showed that the PostgreSQL connector's rows are such calls.

**Still open.** Another tester, a model, found that a shared worker with such a login serves no call. Its stream ends before its `Join` is final, and a new stream has a new name.
A stream would have to take a new login in place, which the API has no message for. `TestASharedWorkerJoinsThoughItsLoginEndsBeforeItsBlockIsFinalA22` shows it.

**Tests.** `TestAWriteEndsWithItsLoginN4` fails with the first fix. `TestARequestIsAnsweredThoughItsLoginEndsBeforeItsBlockIsFinalA22` and `TestAWriteIsTakenOverOnlyFromALoginThatHasEndedN4` fail without the taking over.

# Clients stayed with a gateway whose bucket of documents failed

A tester, a model, had one of two gateways get 503 from its bucket. The Go client, `ferry call --attach` and the PostgreSQL connector never left it, and the pair's plain rows waited too.

**Cause.** The bucket's client gives up after about a second, and a call on a stream waits 250 ms for its look-up. A late answer was kept for the next attempt, but a late failure was not. So each attempt began anew, and only ever heard `BACKPRESSURE`.

**Fix.** A look-up keeps whatever came late. The next attempt is `UNAVAILABLE`, and the client moves.

**Cost.** That document is refused at that gateway for up to 5 s after its store is back.

**Tests.** `TestF11AFailureThatACallCouldNotWaitForIsToldToItsNextAttempt`, and `tapps4/client-stays-with-a-gateway-whose-bucket-fails`.

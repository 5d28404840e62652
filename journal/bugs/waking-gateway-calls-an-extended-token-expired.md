# A waking gateway called an extended token expired

A tester, a model, paused a gateway, moved a token's expiry on by a day, and woke the gateway after the old expiry. That token's streams and waits ended with `BAD_TOKEN` and `RETRY_NEVER`, on which apps give up.

**Cause.** A timer ended the token's requests by the registry that the gateway had. Only a new request made it catch up before it refused.

**Fix.** The requests still end at once. Each is then judged as a new one would be, and is told to try again unless that would be refused.

**Test.** `TestAGatewayThatWakesCallsNoTokenExpiredThatWasExtendedA21`.

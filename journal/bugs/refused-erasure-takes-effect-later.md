# An erasure that was reported as refused took effect later

**Found by** an independent tester, a model.

**How it showed.** `Erase` reported a plain `IN_USE`. An earlier attempt, at a paused gateway, landed after the call had ended.

**Cause.** The Go client forgot its unanswered attempts. The gateway too reported a failure of the store as a plain one, though the ledger had logged the erasure.

**Fix.** `Erase` keeps the same doubt as `Invoke` and `Complete`. Once the ledger has logged an erasure, the gateway's only failure is `UNANSWERED`.

**Test.** `TestAnErasureIsNotPassedOffAsRefusedWhileAnAttemptIsUnanswered`.

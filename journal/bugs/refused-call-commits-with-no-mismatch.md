# After a failover, a call that the app had refused committed with no mismatch

An independent tester, a model, accepted a deferred leg, and lost that completion in a failover. The app then refused the leg. Its `commit` ran, since the deal had committed, and no problem showed.

**Cause.** Only a missing completion counted as a `mismatch`. A refusal showed only by its result, which is not compared for a leg, and may be equal for a call.

**Fix.** A deferred call that was executed is a `mismatch` unless the database has its acceptance.

**Test.** `TestACommitWhoseLostCompletionIsNowARefusalIsAMismatch`.

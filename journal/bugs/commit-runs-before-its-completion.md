# After a failover, commit ran before the trigger that had completed its call

An independent tester, a model, had `reserve` defer a call and pass it on, and a trigger on that outcome note the sum and complete the call. The standby had only the reservation.
After its promotion `commit` ran first and charged nothing, and no problem showed. The same silence followed when the app's own completion was lost.

**Cause.** Only a lost reservation began a replay in the ledger's order, and a call with no completion was not compared with its verdict.

**Fix.** An event is lost if the database lacks anything that had to be durable before it: a reservation, a completion, or a row that code made. Each begins a replay.
An executed call that still has no completion at its turn is a `mismatch`. See [the options and the cost](../restored-databases.md#replaying-in-order).

**Tests.** `TestACommitThatRunsAgainFollowsTheTriggerThatCompletedItsCall` and `TestACommitWhoseCompletionIsLostForGoodIsAMismatch`.

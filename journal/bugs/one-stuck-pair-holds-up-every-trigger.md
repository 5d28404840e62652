# One stuck pair held up every trigger's call

An independent tester, a model, found two ways with no restore. Another service of the database reconnected while its ledger was down. Or the connector restarted while an app had locked a sent row that had no index yet.

Each new copy forgot that its service had been surveyed. Until its own survey ended, no drawn key of the database made a call.

`ferry.cleared` now says when each service was last at work with no suspect. A copy that began before then would have been ended by any later restore, so it does not wait for that service.
A row that code made needs no answer if its content is that of its key's call. The row's age decided that at first, which a restart of the server defeated.
The problem now tells a missing connector, a missing ledger and an unanswered row apart.

`TestAnotherServiceThatReconnectsWithoutItsLedgerHoldsUpNoRow`, `TestALockedRowHoldsUpNoOtherPairAfterARestart` and `TestALockedRowHoldsUpNoOtherPairAfterItsServerHasRestarted` show it.

One survey for each start of the server would free more. But a database can go back with no restart, from a template or with its machine's memory, and a trigger could then pay twice.
So a copy that began later still waits. `TestRowsLeaveAfterAllServicesReconnectWithoutOneLedger` shows that as an expected failure.
No safe fix is known. The other service may have paid and lost that row while this copy was away, and only its ledger would show it.

# A replay stuck on a call that had been rolled back

An independent tester, a model, restored a backup from before a long call was deferred and refused. Another pair's replay took the money first, and
the long call's pair waited for ever for a reservation that nothing needed.

The replay now follows the ledger's order. If `reserve` still refuses a pending call whose rollback is in the inbox, both verdicts are passed.
`TestALostReservationIsNotInsistedOnForACallThatWasRolledBack` shows it.

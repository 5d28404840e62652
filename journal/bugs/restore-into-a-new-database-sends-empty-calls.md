# An outbox row with no call was sent as an empty call

An independent tester, a model, dropped a database, made it again and loaded its dump while the connector ran. The connector had installed its schema
first, its trigger refused the dump's calls, and a payment's key was spent on a call with no content. A policy that hides rows did the same.

A process that has met the schema never installs it again, and a new one first asks the ledger whether the service has a past. An outbox row whose
call cannot be seen holds its pair, with a problem.
`TestAConnectorLeavesADatabaseAloneUntilItsRestoreIsComplete` and `TestARowThatTheConnectorCannotSeeIsNoEmptyCall` show it.

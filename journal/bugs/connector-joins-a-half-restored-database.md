# The connector worked in a database that was half restored

An independent tester, a model, restored a dump with a slow index while the connector waited. An outcome was written before the bank's trigger
existed, so the payer was never debited. The schema's version had been taken to mean that the database was whole.

A row now records where it was itself written, which is false in any logical copy. Nothing runs there until the operator gives `--restored`. That step
is the cost, and `pg_upgrade` needs it too.
`TestAConnectorLeavesADatabaseAloneUntilItsRestoreIsComplete` shows it.

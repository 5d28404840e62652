# Calls stall while another service of the database is checked

A tester, a model, crashed a PostgreSQL server that had two services, one of them on a ledger with 18 s of finality. A sound call to the other was rolled back as stalled.

The database gives no vote until every service has been checked for a restore, but the connector left only its own check out of a call's time. It now leaves out the others' too.

`TestACallDoesNotStallWhileAnotherServiceIsCheckedForARestore` in `internal/connect/postgres` shows it.

# Two copies of the SQLite example could not start together

A tester, a model, started two copies on a new database, and one exited with `database is locked`.

SQLite does not use its busy timeout when it switches a database to write-ahead logging, since that raises a lock that it already holds. The
example now tries its schema again while the database is busy. `TestACopyWaitsForAnotherThatIsCreatingTheDatabase` showed the bug.

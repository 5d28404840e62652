# Any warning from PostgreSQL stopped the connector

An independent tester, a model, found it by reading. The connector takes a warning during its flush for a wait for standbys that was cancelled. A server that is running out of transaction numbers warns in every transaction, so no row or vote would have left.

Only a warning from the server's file `syncrep.c` now counts, or one that names no file. The text depends on the server's language, and the code is shared with other warnings.

`TestAWarningOfAnotherKindHoldsNothingUp` shows it, and `TestNothingLeavesThatASynchronousStandbyLacks` that a cancelled wait still counts.

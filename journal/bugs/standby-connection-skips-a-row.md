# A connection to a standby skipped a row

An independent tester, a model, led one of the connector's connections to a standby. A committed row waited with no sign, and a later one overtook it.
The poll had no fence, and a standby's snapshot lists no open transaction.

The poll is fenced, and the connector takes only servers that accept writes.
`TestNoNewsComesFromAStandby` shows it.

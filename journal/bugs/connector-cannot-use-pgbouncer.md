# The connector could not use PgBouncer

An independent tester, a model, connected through PgBouncer in session mode, as the manual allows. It refused the connector's settings, which were
sent with the session's start. Told to ignore them, it left the connector with no timeouts.

The connector now sets them with a statement.
`TestAConnectorWorksThroughAPoolAndLeavesAConnectionThatGoesDead` shows it.

# Stopping a validator had a harmless query refused for a minute

An independent tester, a model, stopped a validator while it ran a query. The gateway refused that input for 60 s.

A client [keeps an input from the other nodes](one-query-ends-nodes.md) if its first node may have died of it. A node that was asked to stop closed its connections at once, which looks the same. So did one that only answered that it was stopping or catching up.

A node now answers the queries that it has begun, and turns away the others, before it closes its connections. A client tells a node's own `Unavailable` from a lost connection, and goes on to the next node.
A node that has ever had a query takes a quarter of a second longer to stop, and up to 2 s if one is running. A killed node cannot be told from one that its query ended, so that input still waits for its return, or for the minute.

`TestAValidatorThatStopsTakesNoQueryWithIt` and `TestAnInputThatANodeTurnsAwayGoesToTheNext` show it.

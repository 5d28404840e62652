# A relay gave up every read of a backlog on a slow link

An independent tester, a model, gave one relay a link of 2 Mbit/s and a backlog of 5 MB. Nothing settled in 171 s.

A read shares its connection with the relay's stream, whose answers waited behind it. After 12 s the relay took the stream for silent,
which cancelled the read. Behind that lay a deadline of 30 s on the read, and pings that waited behind a large message too.

All three now [end only when the connection stops moving](../slow-links.md). The case settles in 33 s, with 5 MB moved. The cost is that a
silent stream can be found up to 5 s later, if its connection was moving just before.

`TestAStreamIsGivenUpOnlyWhenItsConnectionStops` and `TestATransferThatMovesFinishes` show it. A gateway's wait for a large block had the
same flaw, at 19 s: `TestAGatewayComesToWaitForABlockOnASlowLink`.

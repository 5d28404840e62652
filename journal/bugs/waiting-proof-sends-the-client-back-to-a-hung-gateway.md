# A waiting proof sent the client back to a hung gateway

An independent tester, a model, paused one of two gateways while `Prove` waited for an open call. The same client's look-ups hung for 25 of 30 s.

Every passing failure moved the whole client to the next gateway, even a `NOT_SETTLED` from a sound one.

The client now stays after a failure that is the ledger's own, at no cost. A gateway that is full or unavailable still sends it on, perhaps to the hung one.

`TestOnlyAGatewaysOwnTroubleMovesTheClientOn` in `client` fails without the fix.

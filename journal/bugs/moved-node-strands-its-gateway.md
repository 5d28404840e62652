# Moving a ledger's only node stranded its gateways

An independent tester, a model, moved a simulated ledger's node to another port. It closed the old one as soon as it read the record, and a gateway that asked a moment later had nobody left to ask.

A process whose own ledger does not answer now asks the others for new addresses, and keeps the keys that it knows. Taking the whole record from them, as relays do, would let the thief of a record key give a gateway false nodes.
So a new key must come from the node itself, which stays five seconds longer for that. Keeping the old port open alone would not have helped a gateway that was down.

See `TestAGatewayFindsItsNodeAfterAMoveThatItMissed` and `TestALoneNodeStaysAWhileAfterItsKeyIsReplaced`.

# One peer's held pairs hid other calls from a worker

An independent tester, a model, had a suspended liar keep 16,000 pairs waiting for an ack. An honest call that came just before the worker started was never offered, and stalled.

A new stream lists the first 10,000 of its service's held pairs, route by route, and waited for the worker to clear those.

While that list is cut, the gateway now also asks for the list of all services, which takes the routes in turn. Changing the service's own list would have made nodes of two releases answer differently. The cost is that nodes read every held pair once in 16 blocks, for each such stream. A pair can still be missed while its own route has more held pairs than its share of the list.

`TestOnePeersHeldPairsHideNoOthersFromANewStreamP5` in `internal/gateway/offer` fails without the fix.

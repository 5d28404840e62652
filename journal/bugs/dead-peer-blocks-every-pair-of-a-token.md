# Calls that waited for one dead peer stopped every request of their token

An independent tester, a model, had 33,000 `Client.Call`s wait for a peer that was down. Calls to a healthy ledger then never returned, and cancels and votes were refused.

Each wait was an open request, and a token may have 32,768. At the gateway a request that begins to wait for an outcome now moves to a room of its own, shared by token and peer. Past
that, `Lookup` is refused, and `Call` saves its call and gives up only the wait. By itself that would have a client poll for all the rest, so the Go client keeps 1,024 waits open, and the
others share one stream of outcomes.

It costs the gateway up to twice as many open requests. A wait on the stream costs two look-ups, and the stream carries all of the token's outcomes while it lasts.

`TestWaitsForOnePeerLeaveRoomForOtherRequestsAndPeersP5` and `TestManyCallsWaitForAHaltedPeerInFewRequestsP5` show the two ends.

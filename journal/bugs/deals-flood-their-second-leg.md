# Deals got no backpressure from their later legs

Two independent testers, both models, sent deals at about three times what one leg's service could take. With that leg second, none was refused and most expired. With it first, the surplus was refused and the rest committed. The script `deals-get-no-backpressure-for-other-legs` shows it too.

Admission counted a deal in the flows of its first leg alone. The gateway's waits and the client's room made the same mistake, so deals that were stuck at one ledger took the room of calls to another. A third tester showed that in `deals-with-a-dead-leg-stall-a-clients-healthy-pair`.

A deal now counts in the flows of every leg, and any of them may refuse it. Its wait and its room [belong to its set of ledgers](../deals-legs.md). The cost is that the gateway decodes a deal's legs twice more.

`TestADealCountsInTheFlowsOfEachLegInAnyOrderR8`, `TestStuckDealsTakeNoRoomFromTheCallsOfTheirFirstLegP5` and `TestWaitsForStuckDealsLeaveRoomForTheirFirstLegsCallsP5` fail without the fix.

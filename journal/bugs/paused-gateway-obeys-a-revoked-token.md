# A gateway that woke from a pause obeyed a revoked token

An independent tester, a model, paused a gateway, revoked a token, and sent a call under it 15 s later. The gateway woke, signed the call before it had caught
up, and the call was executed.

The gateway trusted its registry however old its last block was. Nor does a block that has just arrived prove anything, since it may be one of those that were
missed. So the feed now counts as level only while blocks have come without a gap of over 3 s and an interval. After one, a request waits until the gateway has
asked its ledger for its height and followed it that far, and is `UNAVAILABLE` if that takes 3 s. Requests share the check. Calls on a stream that is already open take it too.

The cost is that an outage of the ledger holds and then refuses new requests from its third second, where calls were taken until about the eighth, and `Info` is among them. An idle ledger
without empty blocks is asked at most once in 3 s. A revocation can still be as late as a gap too short to notice. [Short delays now add up](lagging-gateway-obeys-a-revoked-token.md).

`TestAGatewayThatWakesTrustsNeitherItsTokensNorItsClockUntilItHasCaughtUp` shows it.

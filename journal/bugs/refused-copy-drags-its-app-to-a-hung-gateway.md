# A refused copy dragged its app to a hung gateway

An independent tester, a model, paused one of two gateways while a shared Go worker was in a long `Vote`. Every five seconds, look-ups on that worker's `Client` took four.

[The fix that lets such a copy be heard](only-live-copy-is-not-heard.md) has it ask for offers each second. It was refused as `UNAVAILABLE`, which means that this gateway cannot reach its ledger, so the client moved on to the hung one.
A copy with no free hand, or one beyond a full crew, is now refused as `BACKPRESSURE`. See `TestACopyWithNoFreeHandIsNotSentToAnotherGatewayA16`.

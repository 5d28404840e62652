# A router's 404 for an issuer kept a gateway down

An independent tester, a model, found it with a router that has no route for a stopped issuer. The gateway exited at each start, so apps with plain secrets were not served either.

Any status but 200, 429 and 5xx counted as a wrong setting. No status proves that, so none does now. The Go client had the same mistake at the token endpoint, and now gives up only on the statuses by which OAuth refuses a client.

The cost: a wrong path in `--oidc-issuer` shows in the gateway's log and as `UNAVAILABLE`, and no longer stops the start. That case left `TestAWrongSettingIsNamedBeforeAGatewayStarts`. `TestARouterWithNoRouteToTheIssuerKeepsNoGatewayDown` shows the fix.

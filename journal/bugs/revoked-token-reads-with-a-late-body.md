# A revoked token could still read, if its request's body came late

An independent tester, a model, sent the headers of a `Lookup`, had the token revoked and a call made, and then sent the body. The answer had that call's result, 16 times of 16.
The tester had expected this only of a gateway that was paused meanwhile, and the control without the pause showed it too.

A token was checked at the headers, and its revocation cancels the request's context. But a look-up by key shares a read with others, which runs under the gateway's context.
And a gateway that wakes reads at the ledger's newest block before it has followed the one that revokes the token, as [its offers did](woken-gateway-offers-calls-to-a-revoked-token.md).

Each unary read now waits, before its answer is sent, until the gateway has followed the block that it came from, and checks the token again. A `Query` handler's refusal names no block, so
it waits for the gateway to be level. Checking when the body arrives would have missed a pause after that. Requests that change something are checked before they are submitted, as they were:
one that has taken effect must not be called refused. So a `Cancel` or `Withdraw` that was in a block before the revocation still returns its call's record.

The cost is that a read waits for the gateway's feed, which is usually there already, and is `UNAVAILABLE` if that is over 3 s behind.

`TestALookupWhoseBodyComesAfterItsTokenIsRevokedIsRefused` and `TestNoReadIsSentFromABlockThatTheGatewayHasNotFollowed` show it.

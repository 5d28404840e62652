# A gateway that could not keep up held on to its workers and readers

An independent tester, a model, slowed the link from a node to one of two gateways to 2 Mbit/s, while other apps' outcomes took 4. A Go worker and a reader of
`Outcomes` knew both gateways, and had begun at that one. After 40 s every call to the worker expired or stalled, and the reader was 42 s behind after 80. With the link
cut altogether, both moved within seconds and lost nothing.

[A gateway that lags](lagging-gateway-obeys-a-revoked-token.md) refused new requests, but only a loss of contact ended open ones, and blocks kept coming. A client
cannot tell a late stream from a quiet one, so it stayed.

While blocks come, the gateway now makes the check of a new request once a second. From the second failure in a row it ends its streams and waits as `UNAVAILABLE`, or
`UNANSWERED` for a saved call. One failure is not enough, since it may only mean that the process was paused. A timer in the Go client was the other design, but it
would need the ledger's clock, and would leave other clients as they were.

The cost is that a ledger's only gateway, if it cannot catch up for about 7 s, gives no outcomes until it has, where open streams used to get them late. They resume from
their cursors. A gateway that keeps pace asks its ledger nothing more.

`TestAGatewayThatCannotKeepUpEndsItsStreamsUntilItCan` shows it, and was seen to fail without the fix.

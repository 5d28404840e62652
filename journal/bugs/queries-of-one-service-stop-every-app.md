# One service's queries filled a gateway's link to its ledger

An independent tester, a model, kept 5,000 queries in progress for a handler of 20 ms, well within the token's limit. A quarter of another token's requests
then failed with "the gateway cannot reach ledger", or took up to 6 s. With 50 in progress, which kept the handler as busy, none did.

A node runs two of a service's queries at once, and the others wait there. Each holds one of the 1,024 calls that a link carries, so reads and submissions found none free.
Reads of history were bounded for this reason, and queries were not.

Queries now take turns at the gateway by the same means: 64 for each service, and 512 in all. One that gets no turn in 3 s is `GATEWAY_FULL`. The bound is by service and not
by token, since that is how nodes queue them.

It limits a service to 64 queries for each round trip to the ledger: 640 a second from a gateway that is 100 ms away.

`TestOneServicesQueriesLeaveTheLinkToTheLedgerFreeForOthers` shows it.

# One app's look-ups or reads of pairs stopped every app at its gateway

An independent tester, a model, gave one token 3,000 look-ups of an archived call while the archive hung. Over half of another token's requests were then `UNAVAILABLE` or took up to 6 s.
With no fault at all, 2,000 `Pairs` of 1,024 pairs each did the same. Fifty of either held up nobody, and nor did 10,000 that the node answers at once.

A gateway's link to a node carries 1,024 calls. Listings and [queries](queries-of-one-service-stop-every-app.md) take turns for those, and look-ups of recent keys share four. But a look-up
by index, of an old key or of an archived call is made alone, as is each `Pairs`, and nothing bounded them.

They now take turns too: 64 for a token and 256 for all. One that has none in 3 s is `GATEWAY_FULL`, which the Go client waits out. A token's rate of such reads is thus at most 64 for each
round trip to the ledger, and four tokens that flood together make the others' wait, though not their calls or their look-ups of recent keys.

`TestOneTokensReadsLeaveTheLinkToTheLedgerFreeForOthers` shows both.

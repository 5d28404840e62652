# A query that waited in vain was told that its ledger was out of reach

A model that listed the known bugs raised it from [an earlier entry](queries-wait-in-no-order.md). Any read that ran out of time got the words of an outage.

Unless the gateway has found an outage, a query is now told that it got no answer, and may be slow or behind others. It stays `UNAVAILABLE`, since a paused node looks the same, and another gateway may do better.

`TestOneServicesQueriesLeaveTheLinkToTheLedgerFreeForOthers` checks the words.

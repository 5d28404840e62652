# Busy queries were all answered too late for a distant gateway

An independent tester, a model, found this in the [queue of queries](queries-wait-in-no-order.md). Under overload a node always ran the oldest query that would end within 2.75 s of reaching it.
That left 250 ms for the round trip to the gateway, and for a run that was slower than the last.

Once a query has waited too long, those that would end in half of that time now go first, for the next 2.75 s. Doing so only while a late one was waiting still lost an eighth of the runs in the test.

| Answered in 20 s of about 60 callers, one run each | With no queue | With the queue | Now |
|---|---|---|---|
| Simulated, runs of 250 ms, a round trip of 500 ms | 134 | 3 | 160 |
| Simulated, runs of 0 to 900 ms, nearby | 91 | 63 | 97 |
| CometBFT, runs of 400 ms, a round trip of 400 ms | 41 | 8 | 94 |
| CometBFT, runs of 250 ms, nearby | 103 | 287 | 272 |

That still left a gateway over 1.6 s away with its answers too late. So the youngest query now goes first during that time, which needs no word of the distance. The table is from before that.

**Cost:** under overload a query may be passed by later ones, and then fails.

`TestALongQueueOfQueriesLeavesTimeToReachADistantGateway` and `TestALongQueueOfQueriesLeavesTimeForARoundTripOfTwoSeconds` were seen to fail without their fixes.

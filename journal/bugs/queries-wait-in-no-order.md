# Queries waited in no order, and some were never served

An independent tester, a model, had twelve callers ask for one input of 200 ms. A queue would have answered each within 3 s, but 10 to 30% got `UNAVAILABLE`, "cannot reach ledger".

The end of a run woke all who waited, and whoever came first took its place, often a query that had only just arrived. Each service's queries now queue, and the end of a run hands its place on.

A plain queue was worse under overload. With 100 callers of 100 ms each, every query reached the front just as its gateway gave up, and 72 were answered where 209 had been. So one whose answer would come
after 2.75 s, at the last run's speed, goes behind the others.

| Failed queries, one run each on a simulated ledger | Before | After |
|---|---|---|
| 12 callers, one input of 200 ms | 15 of 61 | 0 of 51 |
| 100 callers, one input of 20 ms | 75 of 470 | 0 of 439 |
| 100 callers, inputs of 100 ms, which is too many | 136 of 345 | 35 of 275 |

A query that an overloaded node never reaches [has since got other words](queued-query-blames-the-network.md).

**Cost:** nothing.

`TestQueriesRunInTheOrderInWhichTheyCame` was seen to fail without the fix, and `TestALongQueueOfQueriesIsNotRunForCallersThatAreAboutToGo` with the plain queue.

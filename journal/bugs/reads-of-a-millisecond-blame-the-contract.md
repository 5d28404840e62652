# Reads of a millisecond were blamed on the Query handler

[An earlier fix](slow-full-node-makes-query-blame-the-contract.md) excused only reads of over 2 ms, and a model that listed the known bugs raised the rest. A sound query of 1,500 reads was refused as `CONTRACT`, never to be retried, if its full node took 1 ms for each.

A state now counts as slow unless it gives a read in 0.1 ms. A proven read takes 0.24 ms at best, so a chain's node always does.

**Cost:** on a Cosmos chain, a query that reads new keys without end is `UNAVAILABLE` and not `CONTRACT`, and keeps its place for 3.5 s or more.

`TestReadsOfAMillisecondAreNotBlamedOnTheQueryHandler` shows it.

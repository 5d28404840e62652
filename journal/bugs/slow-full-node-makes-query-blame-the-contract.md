# A slow full node made Query blame the contract

An independent tester, a model, delayed a Cosmos full node's answers by 25 ms. A query of 60 reads, which had taken 0.1 s, was then refused five times of five as `CONTRACT`, never to be retried.

[The earlier fix](paused-full-node-makes-query-blame-the-contract.md) excused only a single read that spans two looks, which are 0.1 s apart.

A look is now excused too if the run is in a read and has begun under 50 since the last. After 35 such looks the run is ended at its next read, and nothing is held against its input.
A gateway has said `UNAVAILABLE` by then. An endless loop on a sound node reads faster than that, and is refused after a second as before.

**Cost:** while the state is slow, an endless query keeps its place for 3.5 s or more, and is `UNAVAILABLE` where it was `CONTRACT`. A query of over 500 reads can still be refused because they slowed to just under 2 ms.

`TestManySlowReadsAreNotBlamedOnTheQueryHandler` failed without the fix.

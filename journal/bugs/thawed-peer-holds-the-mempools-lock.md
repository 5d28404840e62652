# A thawed peer's refused deliveries held the mempool's lock, and stayed in memory

An independent tester, a model, had a peer that was once thawed repeat one large, malformed delivery with an old date. The ledger made a fifth of its blocks, and other peers' calls expired.
In `refused-deliveries-stay-in-a-quiet-nodes-memory`, each such delivery also kept 230 MiB of an idle node's memory.

Such a delivery freezes nobody, so the mempool rehearses it on a block that is never made. That ran under the lock which every block needs, again for each offer and after each block, and the rehearsal's block outlived a failure.

A rehearsal now runs outside all locks, and a peer has one at a time. A delivery has one at most, and a fork needs none. A failure drops its block, and that relay then gets no rehearsal on that route for 32 times as long as it took.
The charge is to the relay and route together, since a faulty relay could otherwise use up a mended peer's turns. Deliveries of a peer that was ever thawed are no longer checked in batches, which costs a little CPU.

`TestR9ARehearsalHoldsNoLockAndKeepsItsState`, `TestR9FailedRehearsalsAreChargedToTheirRelay` and `TestR15AFailedRehearsalLeavesNothingInThePool` show it.

# A Cosmos chain's worker that had been away got no offers

An independent tester, a model, stopped a worker for 4 s while a call arrived on each of 10,000 pairs. It was then offered few or none, and they were
rolled back as stalled. A new stream first lists the held pairs, and the adapter made two requests to its node for each.

The listing now reads the queue and the pairs' counters [in bulk](cosmos-burst-shuts-out-a-worker.md), 4,096 at a time. On any engine, a
short listing may now read that many entries of the queue.

`TestAWorkersBacklogIsReadInAFewRequests` counted 500 requests for 250 pairs without the fix.

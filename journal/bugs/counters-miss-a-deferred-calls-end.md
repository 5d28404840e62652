# The rollback counters missed a call that had been pending

An independent tester, a model, found it. A call was deferred and then refused, and both ends showed `rollback 0`.

Only a verdict in the pair's order moved the counter.

Under rules 6 a second verdict raises it at the destination, and its outcome at the source, for each leg of a deal. That costs the source a write of the pair. See the story "counters of pending calls" in `broker/golden`.

# A restored caller's call was never offered

An independent tester, a model, showed this on real processes, from another's reading. f61d537 has it too.

With the relay paused, a worker's results filled their pair's window. The caller was removed and restored, and the relay resumed. Of 200 calls, one was never offered. It held its pair for 30 s, and was rolled back as stalled.

## Cause

`Inbox` shows no call of a caller that is not allowed, but reports them all as read. As a rule the next verdict ends the round, and the gateway reads again. A pair that awaits an ack gets no verdict.

## Fix

While a pair awaits an ack, a read that passes over calls and shows none does not count. The gateway repeats it after the next block.
`TestCallsThatAreHiddenWhileTheirPairAwaitsAnAckAreReadAgain` was seen to fail without this.

The node's answer is unchanged, since an older gateway would repeat a read that made no progress without a pause.

**Cost:** such a pair is read once a block until the ack comes, also if its last calls are hidden because they were cancelled.

**Left, from reading:** full blocks could deny a pair its turn for the whole time that its caller is removed, with the same result. To repeat every empty read would scan a long backlog of doomed calls in each block.

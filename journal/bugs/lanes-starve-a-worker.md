# One caller's lanes starved a worker's other callers

An independent tester, a model, spread 8,192 calls over 256 lanes, as the manual advises. None was executed in 150 s, and a quiet caller's calls all stalled.

The cause is that of [the backlog that never ended](worker-never-recovers-from-backlog.md), and so is the fix. A slower worker showed two more
needs on paper: a run of 32 calls at 1 s each outlasts the stall limit by itself, and so does one lap of 256 lanes at 200 ms. So `Work` cuts runs to its handler's
speed, and gives the caller that has waited longest a turn between the others. The cost is in [the design](../offer-window.md).

`TestASlowHandlerComesBackToEachPairWithinTheStallLimit` and `TestACallerOfOneLaneDoesNotWaitForEachLaneOfAnother` check those two.

# A call that waits its turn with a busy worker may do so until its deadline

A reviewer, a model, found in the protocol that the stall limit does not bound this wait. Nothing was changed.

No bound in time can hold. A worker that takes a second for each call needs 2,048 s to reach 2,048 pairs, in any order. A bound could only roll back calls that the worker was never given, [as it once did](../paced-workers.md).
Serving the longest wait first would not shorten that lap, and would let [a caller with many lanes](lanes-starve-a-worker.md) delay every other.

The wait is bounded in turns, by the waiting ledgers, times that ledger's waiting callers, times that caller's waiting lanes. `TestEachPairHasItsTurnWithinALapHoweverBusyTheOthersAreW6` holds that.

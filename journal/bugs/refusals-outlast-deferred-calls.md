# Refusals outlast an overload of long calls

An independent tester, a model, found it. An overload had drained, and the worker had deferred every call. New calls still got `BACKPRESSURE`, for 4 s on a sim ledger and 6 s on CometBFT.

**Cause.** A block gives no notice of a queue of under four calls, so `countOutcomes` counts the last ones out by their outcomes. A receipt that says Pending makes no outcome.

**Open.** No fix has been tried. One is a notice for the block that empties a queue, which changes blocks' events. Another is for a gateway that refuses calls to read the route's count from the ledger.

**Test.** `TestALimitEndsWithAQueueWhoseLastCallsAreDeferred`, which is expected to fail.

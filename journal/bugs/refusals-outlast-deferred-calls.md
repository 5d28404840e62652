# Refusals outlast an overload of long calls

An independent tester, a model, found it. An overload had drained, and the worker had deferred every call. New calls still got `BACKPRESSURE`, for 4 s on a sim ledger and 6 s on CometBFT.

**Cause.** A block gives no notice of a queue of under four calls, so `countOutcomes` counts the last ones out by their outcomes. A receipt that says Pending makes no outcome.

**Fix.** Under rules 6, a block that takes such a receipt always gives the route's notice. That covers prepared legs too. A gateway could have read the count from the ledger, but only by polling while it refuses calls.

**Cost.** A notice of about ten bytes for each such route in a block.

**Test.** `TestR8ABlockTellsOfEvenOneCallIfThatIsDeferred` fails without the fix. `TestALimitEndsWithAQueueWhoseLastCallsAreDeferred` shows that the notice ends the refusals.

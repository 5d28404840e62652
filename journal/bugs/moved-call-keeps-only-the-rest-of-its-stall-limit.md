# A slow call that moved to another copy had only the rest of its stall limit

A reviewer found this in the manual, and testers saw a call stall although the second copy answered it within the limit. All were models.

The ledger counted the limit from the call's first hand-over in a round. A first fix was undone, since the second copy's gateway spoke too late, and the audit bounded a pair's wait by one limit.

Under rules 6 the limit [begins again](../renewals.md) when a call changes hands, three times at most.

`TestACopyThatTakesOverACallHasAWholeStallLimitW6` in `broker` and `TestACopyThatStopsLateLeavesTheNextAWholeStallLimitW6` in `client` fail without the fix.

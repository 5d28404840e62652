# A slow call that moves to another copy has only the rest of its stall limit

This is open. Testers, all models, saw a call stall although the second copy answered it within the limit, counted from when that copy began.

One fix was written and undone. The pair's record named the shift that had the call, and the first sign of another shift began the limit again, once.
It failed in two ways. A gateway reports a call only after half the limit, which is too late for the second copy, so every takeover would need a sign
at once. And the audit requires that no call holds its pair for more than one stall limit after its hand-over (R5). A call that crashes its worker
near the limit would hold it for two, and that check could only have been eased.

The two promises conflict, and the bound on a pair's wait was kept: the call is rolled back at both ends, so nothing is lost.
`TestACopyThatTakesOverACallHasAWholeStallLimitW6` shows it.

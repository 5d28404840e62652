# Stuck callbacks, or many stuck callees, filled a route's reserve

The project's journal listed both as limits of the reserve. Healthy pairs were then refused.

A callee earns its place in the reserve by answering. But an answer whose callback is stuck keeps its place, so such a caller went on until the window was full. And each callee that had shown nothing
could have one call there, so about 330 of them with 100 KB left nothing.

Under rules 4 a pair whose outcome is held gets none of a reserve, and a caller with many waiting outcomes gets none of one that it shares with other callers. Callees that have shown nothing leave the last quarter
to those that have.

Not counting waiting outcomes in the shared windows was tried, and was simpler. The audit counts them, as R8 does.

A callee that has not answered since the window became crowded cannot be told from a stuck one, and is refused beside about 250 of those. `TestR8StuckCallbacksHoldUpOnlyTheirOwnPairs` and
`TestR8AnyNumberOfStuckCalleesLeaveRoomForOneThatAnswers` fail without the fix.

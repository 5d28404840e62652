# A node that was down during a skip rested the service for ever

An independent tester, a model, killed one of four validators while the admin skipped a `Send` that had hung. Back again, it refused that service's calls whenever it proposed.

**Cause.** A node learned of a skip only from a block that it ran, and it had copied that one. [The state was asked](rest-outlasts-its-call.md), but not about a skipped `Send`, `Invoke` or `Timer`.

**Fix.** The node also looks for the skip in the admins' log, back to the block in which the handler hung. It does so at its start and whenever its state moves.

If the app never repeats its call, no block skips it. But every proposer that has the order puts it in its blocks. So a node now records an order that a decided block carries against its own suspect, if a block would obey it. No rule changes.

**Left:** a node that comes back after the order has lapsed on all the others still rests, and `doctor` names it. Nothing in the state tells of an order that no block obeyed. `TestARestEndsOnANodeThatWasDownForAllOfAnOrdersReach` shows it.

**Tests.** `TestARestEndsOnANodeThatWasDownDuringTheSkip`, `TestARestEndsOnANodeThatMissedTheOrder`, `TestANodeLearnsFromABlockOnlyAnOrderThatTheBlockWouldObey` and `TestR23ASkipIsKnownFromTheStateAndOnlySinceItsBlock`.

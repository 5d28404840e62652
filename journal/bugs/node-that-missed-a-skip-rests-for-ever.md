# A node that was down during a skip rested the service for ever

An independent tester, a model, killed one of four validators while the admin skipped a `Send` that had hung. Back again, it refused that service's calls whenever it proposed.

**Cause.** A node learned of a skip only from a block that it ran, and it had copied that one. [The state was asked](rest-outlasts-its-call.md), but not about a skipped `Send`, `Invoke` or `Timer`.

**Fix.** The node also looks for the skip in the admins' log, back to the block in which the handler hung. It does so at its start and whenever its state moves.

If the app never repeats its call, no block skips it. But every proposer that has the order puts it in its blocks. So a node now records an order that a decided block carries against its own suspect, if a block would obey it. No rule changes.

**Later:** a node that came back after the order had lapsed on all the others still rested, since nothing in the state tells of an order that no block obeyed. An order rides in 3,072 blocks at least, so a node that has run none of the last 2,048 now forgets its suspects that are apps' calls.
If no order was given and the app sends the call again, that node hangs for 10 s once more while the others go on. `TestARestEndsOnANodeThatWasDownForAllOfAnOrdersReach` shows it. Its node used to begin at the later height, with no absence to see, and now passes over the blocks between.

**Tests.** `TestARestEndsOnANodeThatWasDownDuringTheSkip`, `TestARestEndsOnANodeThatMissedTheOrder`, `TestANodeLearnsFromABlockOnlyAnOrderThatTheBlockWouldObey` and `TestR23ASkipIsKnownFromTheStateAndOnlySinceItsBlock`.

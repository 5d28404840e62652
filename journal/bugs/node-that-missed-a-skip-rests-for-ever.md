# A node that was down during a skip rested the service for ever

An independent tester, a model, killed one of four validators while the admin skipped a `Send` that had hung. Back again, it refused that service's calls whenever it proposed.

**Cause.** A node learned of a skip only from a block that it ran, and it had copied that one. [The state was asked](rest-outlasts-its-call.md), but not about a skipped `Send`, `Invoke` or `Timer`.

**Fix.** The node also looks for the skip in the admins' log, back to the block in which the handler hung. It does so at its start and whenever its state moves.

**Left:** if the app never repeats its call, no block skips it, and a node that missed the order still rests. The command says how many nodes recorded it, and `doctor` names the other.

**Tests.** `TestARestEndsOnANodeThatWasDownDuringTheSkip` and `TestR23ASkipIsKnownFromTheStateAndOnlySinceItsBlock`.

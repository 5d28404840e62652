# A node that was away gave a removed node the keys of later spans

A tester, a model, paused one node while a spare was removed. When it woke, the spare's old key opened spans of the archive up to 500 blocks after the removal.

**Cause.** A node encrypted for the nodes that its process had heard of. The process hears from the ledger's nodes, which takes a second or more, and the node had stored the later blocks by then.
It found no manifest for its old list, and wrote one. The same list let the removed node copy blocks from it.

**Fix.** Each time that a node encrypts an object, or is asked for blocks or state, it looks up its ledger's own record in its stored state. It leaves out whoever that record, or a later one that its process has, does not list.
The state that holds a span's key has every earlier removal, so no timing matters.

**Cost.** One read of the state for each object and each such request.

**Tests.** `TestANodeThatHasNotHeardOfARemovalGivesTheRemovedNodeNoSpan`, `TestAPeerThatAStoredBlockHasRemovedIsNotAnswered` and `TestANodeGoesByTheLaterOfItsStatesRecordAndItsMachines`.

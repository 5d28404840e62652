# A repeated backup replaced the only true state, and then refused

A tester, a model, let a ledger run on from a snapshot until its logs were trimmed, and repeated the nightly `backup`. The directory ended at a block of the false history, and a proof that it had given was gone. 0.7.0 does the same, and a node could by reading.

**Cause.** The state was copied first, and the seam compared afterwards.

**Fix.** Before a copy of the state, a node or a backup compares its last block with the next that the peers agree on. A backup also asks the archive first, since the nodes may have let go of that block.

**Cost.** One request before a copy, and a few listings for each backup. Three tests of seams now begin from a copy that skips the check.

If no peer had that block, the state was [still replaced](state-is-replaced-before-anything-can-tell.md).

**Tests.** `TestNoStateIsCopiedOverAnotherHistory` and `TestARepeatedBackupKeepsItsHistoryIfTheArchiveHasAnother`.

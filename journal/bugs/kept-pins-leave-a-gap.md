# A node that kept only its pins did not take its blocks back

An independent tester, a model, emptied a node's `ledger/` and left `pins/`. The node answered, but lacked some old blocks until its next restart.

The pins said which blocks were covered, so the refill began at once. The empty store could cover nothing yet, and ignored what it was given. Later the cover cut the copy from the siblings short.

The refill now waits for a later block, and covers first. `TestANodeThatKeptOnlyItsPinsTakesEveryBlockBack` shows it.

The tester's storm then met the reverse, after a step back to an earlier release had dropped more than the pins covered. The first block to come back hid where the node's own began,
so the rest was neither covered nor fetched until a restart. The refill now waits for that cover too (`TestNoBlockComesBackBeforeAllThatWereDroppedAreCovered`).

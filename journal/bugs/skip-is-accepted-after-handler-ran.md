# `admin skip` reported success for a handler that had run

An independent tester, a model, gave the order just after a slow `Rollback` had returned, in a block that was not yet signed. Every node recorded it, and the
command exited 0. The refund stood, and the runbook told the admin to pay it again.

The command took "recorded" for "skipped". But an order binds nobody until a block that holds it is decided, and no node can promise that.

It now reads what the ledger did. A callback's fate is the waiver in its call's status, an `Execute`'s is its verdict beside a notice of a skip, and a `Send`'s is
that notice or its saved key. It has three answers: skipped, not skipped, and not yet. The last is for an order that some node still holds when `--wait` ends.
The command can be run again, and reads the same from nodes of the last release.

Refusing such an order in the node was considered. It needs a record of every run in every undecided block, and one node's refusal proves nothing of the others.

The command now lasts until the block is final. `TestASkipThatComesAfterItsHandlerFails` and `TestASkipOfAnotherCallIsNotReportedAsDone` fail without the fix.

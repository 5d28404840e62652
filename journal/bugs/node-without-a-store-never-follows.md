# A node with no store never followed a move

A tester, a model, restored a ledger that has a bucket for each node, and left one out. That node exited with the advice to add its bucket by `ferry admin archive`, and did the same once that was done.

**Cause.** A node asked the others only once it had started, which takes a store of its own.

**Fix.** One whose note lists none asks them first. That costs it one round of questions.

**Test.** `TestANodeWithNoStoreFollowsAMoveThatGivesItOne`.

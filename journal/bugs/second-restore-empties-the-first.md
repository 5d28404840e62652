# A second restore emptied the first, which reported success

A tester, a model, ran `restore` again while the first waited for the bucket. The second refused, and deleted the staged copy as it left. The first installed an empty directory and exited 0.

**Cause.** A restore held the nodes' watermarks only for part of each try, and cleaned up whether or not it had got them.

**Fix.** `restore` and `vouch` lock each node's data directory before anything else, and until they have cleaned up.

Recoveries on two machines need no lock. Each announces its generation and then stops all others, so at most one runs.

**Test.** `TestASecondRecoveryLeavesTheFirstAlone`.

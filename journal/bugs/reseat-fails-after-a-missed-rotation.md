# No admin could write an order after a rotation that all had missed

An independent tester, a model, had a rotation approved after its command had ended, and then lost two validators. Every order named the former set, so `restore` refused it. `ferry trust --fingerprint` failed too.

**Cause.** That command gets the keys from any node, but a node with no quorum answered nothing. The refusal also gave no next step.

**Fix.** A halted node names its validators from its last block. The fingerprint proves them, so it need not be believed. The refusal gives the command.

**Test.** `TestAnAdminThatMissedARotationReseatsItsLedger`.

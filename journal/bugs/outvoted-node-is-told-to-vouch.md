# A node that had run a block wrongly was told to vouch

An independent tester, a model, gave one validator another contract, beside three on 0.7.0. It twice exited with "its ledger has two histories", and advised `ferry vouch`. Only its own block was wrong.

**Cause.** A node compares what witnesses show with its last block, even if that has no attestation. Any difference passed for a second history.

**Fix.** If the two have the same height, time and validators, and the node's own is unattested, they are two results of one block. The node still exits, and now gives the advice for an outvoted node.

**Test.** `TestANodeThatRanItsLastBlockWronglyIsNotToldToVouch`. The tester had no script, so the cause is from reading, and the case was not repeated on real processes.

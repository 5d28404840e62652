# A ledger that stalled before a planned upgrade passed for idle

A model that read the code noticed it. Both engines make blocks until a planned upgrade's height. If they stopped with no call waiting, neither `/readyz` nor `doctor` said that a block was overdue.

**Cause.** The host's watch did not count the plan as work. **Fix.** It does now.

**Test.** `TestABlockIsOverdueOnlyWhileWorkWaitsForIt`.

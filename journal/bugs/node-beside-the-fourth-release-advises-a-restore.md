# A node beside the fourth release waited for ever, and advised a restore

A model found it while tracing testers' scripts that no longer set up. One node of a running CometBFT ledger of `31ec329` was restarted on this release. The manual says that it exits.
It stayed up, and its `/readyz` spoke of `ferry restore`, and never of the rules.

**Cause.** The node left only when its siblings were deciding its own next block, so it had to copy up to them first. Since [seats without proofs were deleted](../fourth-release-code.md),
it can copy nothing from the fourth release. The only test had siblings of the fifth.

**Fix.** The core makes the check, and goes on making it while the node copies. A validator that signs and names no lift is older than the fifth release, so it counts at any height.
Over a third must still say so.

**Test.** `lift.txt` of `TestScripts` in `internal/engine/comet/decide`.

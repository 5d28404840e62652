# `member retire` waited for a settled member

An independent tester, a model, retired the survivor of a settlement. The command waited for the member that was gone.

It did not read which routes a settlement had closed.

It now passes over those.

`TestARetirementDoesNotWaitForASettledPeer` in `internal/ops/cli` fails without the fix.

# A late approval halted the ledger

An independent tester, a model, proposed a node's move with a wrong key, killed another validator, and approved the move. The ledger stopped, and could not take the correction.

Only the proposer checked that the other nodes could go on alone.

Every signer now makes the same checks. An approval costs one more block and a reading of the log. [Late approvals](../late-approvals.md) has the design.

`TestG1AnApproverChecksTheNodesAgain` in `internal/ops/cli` fails without the fix.

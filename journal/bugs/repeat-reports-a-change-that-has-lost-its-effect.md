# A repeated command reported a change that had lost its effect

A reviewer, a model, found it in the [notes of unfinished commands](../late-approvals.md#what-a-repeat-reads). `peer trust` was approved after it had ended, the peer then rotated, and a repeat said that the first validators were trusted.
`token create --expires` likewise reported a token that had expired.

A note was taken to hold unless the admins' log had a later change, and neither a rotation nor an expiry is in that log.

Each of the two now checks that the ledger still has the effect, and otherwise proposes the change anew. A repeat that only finishes a token says when that expires.

`TestG1ARepeatReportsNoChangeThatHasSinceLostItsEffect` in `internal/ops/cli` shows it.

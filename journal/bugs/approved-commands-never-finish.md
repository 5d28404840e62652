# Approved commands never finished

An independent tester, a model, repeated `peer trust`, `peer reseal` and a token's renewal after their approvals. Each proposed its change again, and a stray copy of `peer trust` later brought retired validators back. After `rekey`, so did `rotate` and `reencrypt`.

The first three signed before they looked. The others looked for any entry that the present key had signed.

Such a command now notes its arguments and the bytes that it signs, and a repeat reads that entry. `reseal`, `thaw` and `waive` first ask whether anything is left to do. [Late approvals](../late-approvals.md) has the design.

`TestEveryVerbFinishesOnceAndOutdatesItsRival` in `internal/ops/cli` fails without the fix.

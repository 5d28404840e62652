# Commands with no admin key reported success

An independent tester, a model, forgot `--keys`. `relay remove` and `member drop` exited 0, and changed nothing.

They acted on every ledger whose key was there, which was none.

Every command that chooses its ledgers so now fails with none, except for a member that has no ledger.

`TestACommandThatLacksAKeyFails` in `internal/ops/cli` fails without the fix.

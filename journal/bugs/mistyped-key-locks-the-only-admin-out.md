# A mistyped key locked the only admin out

An independent tester, a model, replaced the only admin's key with one wrong digit. Nobody could change the ledger again.

`key add` had no check.

It now refuses to replace the only admin's key.

`TestTheOnlyAdminCannotBeReplacedByATypedKey` in `internal/ops/cli` fails without the fix.

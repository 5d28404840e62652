# `member export` handed out retired validators

An independent tester, a model, exported from a second machine after a rotation. The newcomer trusted the first validators, and its calls stalled.

The command took the last set in that machine's file.

It now asks the ledger, which must therefore be running. An attached ledger's root still comes from the file.

`TestAnExportHasTheValidatorsInOffice` in `internal/ops/cli` fails without the fix.

# `ferry pending --json` printed a list

An independent tester, a model, found that this command printed a list, where the manual promises one object.

The command gave its slice straight to the printer.

It now prints `{"calls": [...]}`. A script that read the list must read that field.

`TestPendingPrintsOneObject` in `internal/ops/cli` fails without the fix.

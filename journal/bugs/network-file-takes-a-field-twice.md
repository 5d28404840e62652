# The network file took a field twice

An independent tester, a model, wrote `callers = [], CALLERS = ['*']`. The service took anyone's calls.

The decoder matches fields in any case.

A second pass now refuses a field that is not spelt exactly, so a file is decoded twice. Addresses are compared without regard to case or leading zeros.

`TestAFieldInAnotherCaseIsUnknown` in `internal/ops/cli` fails without the fix.

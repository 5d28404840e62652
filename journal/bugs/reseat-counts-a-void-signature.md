# `admin reseat` counted a void signature

An independent tester, a model, edited an order between two signatures. The command counted two, and only `restore` refused.

It checked none of them.

It now refuses an order with a signature that does not verify, and names the key.

`TestAnOrderThatWasEditedGetsNoSecondSignature` in `internal/ops/cli` fails without the fix.

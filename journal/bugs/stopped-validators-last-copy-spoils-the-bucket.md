# Stopped validators' last copies passed for a second history

A tester, a model, restored a ledger whose old site was only cut off. When that reached the bucket again, its validators copied one block, found their stop, and signed nothing. Every later restore and listing then refused the bucket.

**Cause.** The choice of a generation took any block of an earlier one that was dated after the later had begun.

**Fix.** If a recovery has stopped that generation, and has kept or disowned all its blocks, only an attested block counts. Validators that did go on still cause the refusal.

**Test.** `TestTheLastCopiesOfStoppedValidatorsAreNoHistory`.

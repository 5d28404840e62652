# Two wrong settlements split a deal

A model found it by reading. Two legs had committed and were lost, and both admins signed that they had not. The third rolled back, though the source had paid.

**Cause.** A leg took any number of settlements for refusals, and never asked the one ledger that had heard those legs.

**Fix and cost.** It now [asks its source first](../two-lost-legs.md).

**Test.** `TestR29TwoWrongSettlementsDoNotPartALegFromItsSource`.

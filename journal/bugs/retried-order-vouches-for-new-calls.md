# An order that was sent again let new calls pass the hold

An independent tester, a model, had `reserve` pay a fee under a key from the order's number. The order's first call expired, and a restore lost the fee and another payment. The peer sent the order again, and a new call before it collected that payment's money. No release had this bug.

**Cause.** A call whose `reserve` made a lost row was taken for the call that first had. It got its vote, with all earlier calls of its pair.

**Fix.** Such calls are [reserved, and get no vote](../books-that-differ.md#finding-the-reserve-that-made-a-row) while anything else is missing.

The first run of the tester's script with this fix was wrong, and so was a storm beside it. They shared four cores with the tests, on a machine with seven times more work than cores. Neither showed a hold. In one the connector had taken no event since the restore, and in the other the ledger took no row.
Their logs were not kept, so the cause is not traced. Both were right in a second run, with the same build and seed.

**Test.** `TestNoCallIsAcceptedForMakingOneLostRowWhileAnotherIsMissing`.

# An order that was sent again let new calls pass the hold

An independent tester, a model, had `reserve` pay a fee under a key from the order's number. The order's first call expired, and a restore lost the fee and another payment. The peer sent the order again, and a new call before it collected that payment's money. No release had this bug.

**Cause.** A call whose `reserve` made a lost row was taken for the call that first had. It got its vote, with all earlier calls of its pair.

**Fix.** Such calls are [reserved, and get no vote](../books-that-differ.md#finding-the-reserve-that-made-a-row) while anything else is missing.

The first run of the tester's script with this fix was wrong, and so was a storm beside it. They shared four cores with the tests, on a machine with seven times more work than cores. Neither showed a hold. In one the connector had taken no event since the restore, and in the other the ledger took no row.
Their logs were not kept. Both were right in a second run, with the same build and seed. A second reader, also a model, then made both symptoms again, and kept the data. No money was spent twice in any run. These causes fit the first two runs, but nothing can prove that they were theirs.

| Symptom | Cause |
|---|---|
| The script is wrong, with no hold | It takes any outcome of the collection for a second payment. If the server is slow to start, the call stalls after 30 s and is rolled back, as it should be. Both banks' books are then unchanged. On a busy disk a start took 30 s or more. With the start put off by 24 s or 32 s the script was wrong, and with 16 s it was right. |
| The storm's ledger takes no row | The storm pauses processes. If the shell that started it ends meanwhile, the paused one is woken and stops cleanly, as on `SIGHUP`. Nothing starts it again. That befell two nodes, a copy and a gateway. With no gateway the replay cannot end, so the sums differ. When that run was started again from its data, they were right. |

**Test.** `TestNoCallIsAcceptedForMakingOneLostRowWhileAnotherIsMissing`.

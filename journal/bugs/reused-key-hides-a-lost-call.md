# A new row with a lost call's key hid that call

An independent tester, a model, keyed payments by a counter in the database. After a failover the counter gave a lost call's key to another payment, before the connector's check. The check found nothing lost, and 180 cents were paid out of 100.

**Cause.** The check took any row with a call's key for that call's.

**Fix.** It compares the content of each such row that has no index with the ledger's call, whether that is open or in the inbox. Keys that are random defaults are left out.

**Cost.** A check takes one more look-up for each of those rows.

**Test.** `TestANewRowWithALostCallsKeyDoesNotHideIt`.

The same tester found three lesser faults in [the holds](../books-that-differ.md), which no release had.

| Fault | Fix | Test |
|---|---|---|
| A restart entered an open call again that the operator had deleted. | `ferry.lost_calls` remembers that it was entered, for the check and for its stray. | `TestARestartDoesNotTakeBackTheOperatorsWordOnAnOpenCall` |
| A long call's outcome ended the wait for a lost row. | It has no turn, so it passes no stray. | `TestALongCallsOutcomeEndsNoWaitForALostRow` |
| One heartbeat could resume 256 MiB of deferred outcomes. | It takes 4 MiB. | `TestLargeDeferredOutcomesAreResumedAFewAtATime` |

A stray whose `lost` is false still keeps rows in doubt. That is meant: to accept the loss of its money is not to say that no row repeats it.

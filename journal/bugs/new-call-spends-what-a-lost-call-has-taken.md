# A replay ended with a call unbooked, and a new call spent its money

An independent tester, a model, saw a trigger that had paid run [too early](withdrawn-rows-outcome-waits-for-earlier-rows.md) in a replay, and pay nothing. The replay then ended, and a peer collected the same money. That one cause was mended, but not the kind.

**Cause.** Outside a replay, pairs go side by side. So any event can first run after one from a later block: when its pair fails for a while, or a connector dies and then catches up. A replay has only the ledger's order, so code may see other books and not make its call again. Rows with drawn keys then waited in doubt, but peers' calls were reserved.

**Fix.** No new call is reserved while a call with a drawn key has no row, and was executed or is still open. See [the options](../limits-of-a-replay.md#calls-that-no-code-makes-again). Under rules 7 it also keeps new calls waiting for a trigger on `not_saved`.

**Cost.** Peers' calls to that database stall until the operator has entered the lost row or deleted its stray, as its triggers' calls already waited. A lost row with a key of the app's held nothing up, until [a later fix](new-work-spends-what-the-books-lack.md).

**Tests.** `TestANewCallCannotSpendWhatACallThatNoCodeMakesAgainHasTaken` replaces `TestARowThatNoCodeMakesAgainHoldsUpNoCall`, which required the second spending. `TestACallWhoseReserveHasMadeALostCallIsReservedAgain` has the exception.

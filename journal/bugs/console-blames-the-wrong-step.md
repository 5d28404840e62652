# The console blamed the wrong step, and cut off tables

A model used the console of 0.7.0 in a browser, as an operator would, and listed these.

| It showed | Cause and fix | Test |
|---|---|---|
| A worker of 9.5 s as slow delivery, with a target of 10 s | Two upper bounds were compared, and the calls' was twice the waits'. It now takes the least that the late calls took, so in doubt it names the worker and quotes its wait. | `TestAWorkerIsBlamedOnlyForMostOfTheLateCalls` |
| No terms of a deal | The page left them out. | `TestATraceShowsEachLegOfADeal` |
| A wait for a document as a late delivery | The first offer dated the delivery. For a call with documents no block does, so that step has no time. A call behind it can still be dated late. | None |
| A leg that a document held as a wait for its vote, and one that never voted as `prepared` | The leg's pair was not read, and the step had one name. | `TestADealsTraceNamesTheDocumentThatHoldsALeg` |
| "Start the worker" and "unanswered route" well within `--late` | Their patience ignored that target. Their advice now names a slow worker before relays. | `TestDoctor` |
| One deal in doubt as two problems | Both ends of a route count its leg. | `TestADealInDoubtAtBothEndsIsOneProblem` |
| Tables cut off on a phone, or by long names | Only calls became cards, and no name wrapped. | `TestNoTableIsCutOffByLongNames` |

"Worst first" now ranks by the shares in the columns, the start of counting is given for each ledger, and a refusal that is cut ends in an ellipsis.

A destination still counts its waits for the workers of long calls, and a source leaves those calls out. They measure different things, and the page labels each.

# A trace missed the ends of long calls and legs

An independent tester, a model, saw a long call dated by its deferral, and was advised to cancel one that had executed. A committed leg was `unknown`, and an aborted one only `prepared`.

The trace went by the source's record and the pair's counters, which pass over a pending call, and by the first verdict that it found. By reading, it also called a deferral decided while its receipt was on the way.

It now asks each destination whose key it has whether the call is pending, and looks for the second verdict. A step that it cannot read is `unknown`.

`TestTraceDatesALongCallsDecisionByItsEnd`, `TestTraceDoesNotTakeADeferralForADecision` and `TestDealsCountOnTheirRoutesAndEachLegHasItsEnd` failed without the fix.

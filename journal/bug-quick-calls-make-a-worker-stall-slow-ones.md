# One caller's quick calls made a Go worker stall another's slow ones

An independent tester, a model, gave one worker 40 calls of 2 s from one caller, and two instant calls a second from another. After 150 s only 21 slow and 19 quick
calls had run, and three of each had stalled. Alone, the slow ones all ran in 82 s.

`Work` cuts each run to a few seconds, and it kept one speed for all pairs: that of the last run. After a quick run the slow pair's turn took all 32 of its offers, which
outlasted the stall limit of both pairs and voided the votes.

The speed is now kept for each pair. That alone stalled 4 of 64 calls on eight lanes where a third took 3 s and the rest 0.1 s: one quick call earned its lane a
long turn. So a pair's runs begin at one offer and at most double, and its time for an offer falls only by halves. That costs a quick handler a dozen short runs
for each busy pair of a stream.

A pair whose own calls suddenly turn slow needed [a further cut](bug-calls-that-turn-slow-stall-a-worker.md).

`TestOnePairsQuickCallsDoNotLengthenAnothersTurn` and `TestOneQuickCallAmongSlowOnesEarnsItsPairNoLongTurn` show it.

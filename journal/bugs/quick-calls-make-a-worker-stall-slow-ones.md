# One caller's quick calls made a Go worker stall another's slow ones

An independent tester, a model, gave one worker 40 calls of 2 s from one caller, and two instant calls a second from another. After 150 s only 21 slow and 19 quick
calls had run, and three of each had stalled. Alone, the slow ones all ran in 82 s.

`Work` cuts each run to a few seconds, and it kept one speed for all pairs: that of the last run. After a quick run the slow pair's turn took all 32 of its offers, which
outlasted the stall limit of both pairs and voided the votes.

The first fix kept the speed for each pair. That alone stalled 4 of 64 calls on eight lanes where a third took 3 s and the rest 0.1 s: one quick call earned its lane a
long turn. Cautious estimates mended that, but not a pair whose own calls turn slow. So [runs are no longer cut by any estimate](calls-that-turn-slow-stall-a-worker.md), and that page has the cost.

`TestOnePairsQuickCallsDoNotLengthenAnothersTurn` and `TestOneQuickCallAmongSlowOnesEarnsItsPairNoLongTurn` show it.

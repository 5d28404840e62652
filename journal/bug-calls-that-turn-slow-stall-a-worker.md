# Calls that turned slow made a Go worker stall quick ones

Two independent testers, both models, gave one worker a backlog of 3,000 instant calls and then 300 of 200 ms, while another pair sent two instant calls a second. Three calls were
rolled back as stalled, two of them instant, and a minute's work was not done in 150 s. The slow ones alone all ran.

`Work` cut a run to a few seconds at its pair's [past speed](bug-quick-calls-make-a-worker-stall-slow-ones.md). After instant calls that was over a thousand offers, and no vote is sent until `Vote` has
answered them all.

The first fix cut runs to eight offers, unless the pair's quickest run showed a cost for each run, such as a round trip. Calls still stalled with such a handler, or when they came to take over 3 s.

No cut can foresee the change, and a run cannot be interrupted: a `Vote` that returns an error on a deadline would not give back what it had reserved. So a run now has one offer, and the estimates of speed are deleted.
A pair keeps its turn by the time that it has in fact taken. A handler that knows its worst case may ask for longer runs with `MaxRun`.

With runs of one, the extra turn for the caller that had waited longest mostly fell to the pair whose turn came next. That doubled a lap of slow calls, and stalled 2 of 64 on eight lanes. Such a caller now only goes ahead
of its turn, and for an eighth of the time at most.

The cost falls on a handler that pays for each run, or works on a run's offers at once, and does not set `MaxRun`: with a round trip of 5 ms it answers 200 calls a second. `BenchmarkWorker` at 100 bytes, whose handler does nothing, fell from
88,000 calls a second to 48,000: two runs each, on a machine that was busy with other work.

`TestCallsThatTurnSlowInALongRunKeepNoPairWaitingForTheStallLimit` was an expected failure before. `TestALapOfSlowCallsTakesLittleMoreThanOneOfEachPair` covers the turns, and was written after their fix.

# Calls that turned slow made a Go worker stall quick ones

Two independent testers, both models, gave one worker a backlog of 3,000 instant calls and then 300 of 200 ms, while another pair sent two instant calls a second. Three calls were
rolled back as stalled, two of them instant, and a minute's work was not done in 150 s. The slow ones alone all ran.

`Work` cut a run to a few seconds at its pair's [past speed](quick-calls-make-a-worker-stall-slow-ones.md). After instant calls that was over a thousand offers, and no vote is sent until `Vote` has
answered them all.

The first fix cut runs to eight offers, unless the pair's quickest run showed a cost for each run, such as a round trip. Calls still stalled with such a handler, or when they came to take over 3 s.

No cut can foresee the change, and a run cannot be interrupted: a `Vote` that returns an error on a deadline would not give back what it had reserved.

The second fix gave every run one offer, and added a setting for more. That ended the stalls, and was undone before it was released. A sound program that pays a round trip of 5 ms for each run would
have fallen to 200 calls a second, and lost the rest to their deadlines. That needs no change of pace, so it was the worse bug.

Now runs of one and two offers alternate, which shows whether there is a cost for each run. Only then do they grow, to about eight times that cost in work. A pair keeps its turn by the time that it has in fact taken.

With such short runs, the extra turn for the caller that had waited longest mostly fell to the pair whose turn came next. That doubled a lap of slow calls, and stalled 2 of 64 on eight lanes. Such a caller now only goes ahead
of its turn, and for an eighth of the time at most.

**Cost:** more calls of `Vote`, and up to an eighth of the rate of a handler that pays for each run.

`TestCallsThatTurnSlowKeepNoPairWaitingForTheStallLimit` failed without the fix, and `TestAHandlerThatPaysForEachRunGetsLongOnes` holds the other side. `TestALapOfSlowCallsTakesLittleMoreThanOneOfEachPair` covers the turns, and was written after their fix.

A long run whose calls turned slow still stalled its first. Under rules 6 the gateway [recalls](../renewals.md#recalls) it.
`TestQuickCallsThatTurnSlowDoNotStallW6` and `TestACallThatHangsInARunTakesNoOtherWithItW6` fail without that.

# Calls that turned slow made a Go worker stall quick ones

Two independent testers, both models, gave one worker a backlog of 3,000 instant calls and then 300 of 200 ms, while another pair sent two instant calls a second. Three calls were
rolled back as stalled, two of them instant, and a minute's work was not done in 150 s. The slow ones alone all ran.

`Work` cut a run to a few seconds at its pair's [past speed](bug-quick-calls-make-a-worker-stall-slow-ones.md). After instant calls that was over a thousand offers, and no vote is sent until `Vote` has
answered them all.

No cut can foresee the change, but a long run serves only to spread a cost that the handler has for each run, such as a round trip to its store. So a run now has eight offers, unless the pair's
quickest run shows such a cost, and then eight times that cost in work. The turns of one offer keep that measure fresh. A fixed small bound would have held a handler with a round trip of 50 ms to a few hundred calls a second.

A handler with no such cost now keeps its calls when they jump to about 3 s each on one pair, and less when many pairs jump together. One that has the cost, and whose calls jump as well, can
still outlast the stall limit with one run. The price is a ballot for every eight votes, and up to an eighth of the rate of a handler with that cost.

`TestCallsThatTurnSlowKeepNoPairWaitingForTheStallLimit` failed without the fix, and `TestAHandlerThatPaysForEachRunGetsLongOnes` holds the other side.

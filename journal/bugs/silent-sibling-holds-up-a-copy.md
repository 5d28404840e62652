# A sibling that answered no request for blocks held up a node's catching up

In the [audit](../audit.md)'s `--liars`, a validator that was put back took 8.4 s to copy 35 blocks while its vote was needed. Those logs are gone, so the cause is from reading, by a model, and from a test.

A node asks its siblings for blocks one at a time, in the order of their list. One that answered pings and nothing else was given 40 s, and the audit's liar withholds its answers for seconds on end. So does a sibling that is starved.

A shorter limit on the whole request would be wrong for a slow link, where each answer that was given up goes on arriving beside the next. So the limit is on silence: a request that another sibling could answer ends once its connection has stood still for 2 s. That doubles each time, so siblings that are all slow are still waited for.

A faulty sibling that trickles its answer still has its 40 s.

`TestAPeerThatSendsNothingIsLeftWellBeforeItsTurnEnds` shows it, and `TestPeersThatAreAllSlowToAnswerAreWaitedFor` guards the doubling.

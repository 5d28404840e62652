# A second copy of a worker stalled calls that one copy answered in time

Two independent testers, both models, gave two copies of a Go worker 64 calls on eight lanes, a third of them of 3 s and the rest of 0.1 s. In 4 of the second tester's 20 runs one call was
rolled back as stalled. The work took 61 to 106 s, where one copy alone took 52 s in its one run.

The workers' logs show the cause. The holder is silent for 3 s in a slow call, the standby answers a quick one on another lane, and so takes the baton. The holder's vote is then void, and the call is begun again.
[An earlier fix](second-copy-starves-a-slow-call-among-quick-ones.md) makes each change of hands decide a call, but they go on for as long as there are slow ones. A lap of the lanes can take 24 s of the 30 even with none.

Nothing told a busy holder from a dead one. A busy one now gives signs of life: [the design](../standby.md) has the rule, what was rejected, and the cost. In the testers' case the baton then
stayed with one copy once the batch had begun. Two copies lost the same calls as one, to [a fault in the turns](calls-that-turn-slow-stall-a-worker.md), and none once that was mended.

A worker on the bare API that gives no signs still has a slow call begun again, as do copies at different gateways before rules 4. No rule can tell such a copy from a paused one.

`TestASecondCopyLosesNoCallThatTheFirstAnswersInTimeW2` was seen to fail without the signs. Its first copy is now a Go worker: the former one was silent, like those that other tests want replaced.
A first version with two Go workers passed without the fix, since the second took the slow call first. `TestASecondCopyTakesOverFromAHandlerThatHangsW2` holds the other side.

Under rules 6 a takeover [renews the limit](../renewals.md), so a call that is begun again has time. The first copy's stream leaves the second that time before it bids.
`TestASecondCopyLosesNoCallOfAFirstThatGivesNoSignsW2` fails without the renewal. As an expected failure, its second copy never answered, so only the first one's void vote could have passed it. W2 forbids that.

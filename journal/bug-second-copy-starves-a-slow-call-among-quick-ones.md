# Two copies that each take one call at a time stalled a slow call

An independent tester, a model, ran two healthy copies of a Go worker, with two quick calls a second and now and then one of 5 s. Five of eight slow calls were
rolled back as stalled, after about ten votes on each. The third release ran them all, since its client voted on a whole response at once.

[The earlier fix](bug-second-copy-starves-slow-calls.md) assumed that a live holder answers each call sooner than a standby. A holder that is busy with a slow call
does not, so the standby took the baton with a quick one. It was then busy with the same slow call, and the first copy took the baton back just before it finished.

A stream now remembers when it lost a baton that it held. While any call from before then is open, it is offered only the oldest. It begins on that later than the
new holder, so it wins only if that one is dead or slower. Each further change of hands therefore decides the oldest call.

Two other ideas fell to argument. Offering every standby only the oldest call lets one that the worker leaves unanswered put off each takeover. Doubling the standby's
wait at each change of hands takes about twice the call's time to settle, which stalls any call of over a third of the limit.

A slow call may still be begun twice. If the new holder dies while such a call is open, the takeover waits for the answer to it,
[unless the worker has left it aside](bug-unanswered-call-puts-off-a-takeover.md). Each change
of hands also wastes the call in progress. With two copies and eight lanes of calls of up to 3 s, where one lap can take 24 s of the 30, one run in six still lost
calls to the stall limit, against three in five before. That is [still open](bug-second-copy-stalls-calls-near-the-limit.md).

`TestACopyThatLostTheBatonOverASlowCallBidsOnlyWithThatCallW2` shows it.

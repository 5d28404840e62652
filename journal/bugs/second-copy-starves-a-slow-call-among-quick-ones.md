# Two copies that each take one call at a time stalled a slow call

An independent tester, a model, ran two healthy copies of a Go worker, with two quick calls a second and now and then one of 5 s. Five of eight slow calls were
rolled back as stalled, after about ten votes on each. The third release ran them all, since its client voted on a whole response at once.

[The earlier fix](second-copy-starves-slow-calls.md) assumed that a live holder answers each call sooner than a standby. A holder that is busy with a slow call
does not, so the standby took the baton with a quick one. It was then busy with the same slow call, and the first copy took the baton back just before it finished.

The first fix offered a stream that had lost the baton only the oldest call from before then. That [put off takeovers](unanswered-call-puts-off-a-takeover.md), and
[each slow call still cost a change of hands](second-copy-stalls-calls-near-the-limit.md). [One rule](../standby.md) has replaced it, and that page has the cost.

Two other ideas fell to argument. Offering every standby only the oldest call lets one that the worker leaves unanswered put off each takeover. Doubling the standby's
wait at each change of hands takes about twice the call's time to settle, which stalls any call of over a third of the limit.

`TestACopyThatLostTheBatonOverASlowCallLetsTheOtherFinishItW2` was seen to fail without the wait that follows a late vote.

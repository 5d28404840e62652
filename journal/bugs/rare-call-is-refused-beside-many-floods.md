# A service's only call was refused beside many floods

An independent tester, a model, had 40 services overload one callee, which another service called every 12 s. One of those calls was refused for 6 to 7 s, in both runs.
With 10 flooding services at the same total rate, none was.

At [its limit](../refusing-early.md) a flow spares a service that has offered at most three quarters of an equal part. With a limit of 30 and 41 services that is less than one call,
so nobody was quiet. The refused call's resends then counted as a flood.

A service that has lately offered two calls at most is now spared too, while all that were spared are under three quarters of the limit. That is what equal parts could add up to before,
so the queue still drains, however many services call rarely.

My first fix let such calls take the queue to one and a half times the limit. It passed a test that left out the onset, and failed on real processes: the queue is far longer than that when a limit is first set.

**Cost:** beside very many services that each call rarely, the onset's queue may drain at a quarter of the pace. Once those have used the three quarters, a rare call is refused as before.

`TestARareCallIsSparedBesideManyFloodsR8` was seen to fail without the change. `TestRareCallsOfManyServicesStillMeetALimitR8` guards the bound.
`TestManyRareCallsAreSparedBesideManyFloodsR8` shows the refusal that is left, as an expected failure.

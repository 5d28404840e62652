# One slow call took out every shared copy in turn

An independent tester, a model, gave eight shared copies one call of 20 s among quick ones. All eight began it, all 64 other lanes waited for up to 33 s, and the call stalled.

An inherited call was excused, but the runs that waited behind it were not. So each heir was taken out as hung a second later.

A copy is now judged only by the runs in its hands. In one run of the tester's case, two copies began the call, and it was executed after 22.8 s. The cost is that an heir which hangs on the inherited call keeps its pairs until that call ends.

Nine of the 64 lanes were the heir's, and waited for the call. That is still open: having the heir keep only that call's lot was [tried and undone](../renewals.md#kept-lots).

`TestTheRunsBehindAnInheritedCallDoNotMoveItAgainW5` in `internal/gateway/offer` fails without the fix, and `TestASlowCallHoldsUpNoOtherPairOfACrewW5` shows the rest.

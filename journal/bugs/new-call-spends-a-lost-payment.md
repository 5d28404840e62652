# After a restore, a new call spent what a lost trigger had paid

This was left open when a tester, a model, [tried the replay of lost rows](../restored-databases.md#replaying-in-order). A trigger had paid all of an account's money, and a restore lost that while the payment was open.
A new call reserved the same money before the trigger ran again, and the trigger then failed for good.

**Cause.** Only an event could begin a replay, and an open call has none.

**Fix.** A copy's first vote waits until no row is lost, or nothing is left that could make one again. The survey of open calls and the stream of outcomes enter lost rows in `ferry.lost_rows`.
What could make one is the backlog: the events in the inbox, and the rows with no answer. Each row that comes back may lead to another, so the wait ends after two backlogs that bring none.

| Option | Judgement |
|---|---|
| Always wait for the backlog | A plain restart with a long backlog would stall its calls. |
| Always wait for the survey | It takes a look-up for each open call, and the last release's gateways never answer it. |
| Wait until each lost row is back | The app may never enter one, and its call may stay open for days. |
| **Wait for the first of the survey and the backlog, and for the backlog if a row is lost** | Chosen, and the only one built. |

**Cost.** After each connection, votes wait for the shorter of the two. With an empty backlog that is two pauses of 20 ms. Beside the last release's gateways it is always the backlog.

**Still open.** A pair that has failed for 10 s is passed over, since one failing pair must not stop its service. Nor does one service wait for another's code. In both cases the trigger's failure is a problem of `applying`.

**Tests.** `remakes_test.go`. Its `TestVotesWaitForTheOutcomesFromBeforeTheirCopyBegan` covers the wait for a payment that has ended, and `TestANewCallCannotSpendWhatALostTriggerThatIsStuckHasPaid` is an expected failure.

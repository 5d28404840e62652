# Contract code that hangs or overflows its stack cannot be stopped

This is open. The project's journal listed it: a handler that hangs stops its ledger until the admin skips it, a `Query` that overflows its stack ends its node, and two endless ones stop their service's others.

Contracts are native Go, and Go can neither end a goroutine nor recover from an overflow. These ways were thought through, and none was built.

- **A time limit on a handler** gives each validator another result. The choice must go through consensus, which is what [an order](skipping.md) does. A proposer could give that order by itself, but could then fail any call that it disliked.
- **Putting the pair off** needs no authority. But the node must restart to be rid of the run, and would have to run it again some time, to learn whether it was only slow.
- **Checking the stack's depth in `Get`** misses recursion that reads nothing.
- **A second process for queries** would cure both of their faults. Each program that embeds a node would have to start itself in that role, and serve it state.

`TestAHandlerThatHangsHoldsUpOnlyItsPair`, `TestAQueryThatOverflowsItsStackLeavesItsNodeRunning` and `TestEndlessQueriesLeaveTheirServiceItsOthers` show them.

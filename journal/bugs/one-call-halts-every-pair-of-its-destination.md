# One call whose handler hung stopped every pair of its ledger

An independent tester, a model, had another member make one call whose handler looped, or overflowed its stack. No call of any pair settled until an admin skipped it.

Every proposer ran the call again in its block. Now the nodes [rest that service](../resting.md) after 10 s, and go on with the others. A handler that truly needs over 10 s waits for the operator's restart.
The service's other pairs still wait, and a handler that reads the machine's clock still halts its ledger.

`TestAHandlerThatHangsHoldsUpOnlyItsServiceUntilItIsSkipped`, `TestARestEndsAtItsCallsDeadline` and the tests in `internal/host/handlers/suspects_test.go` show it.

# An empty node refused to start once a module had replaced a native contract

An independent tester, a model, replaced a contract of the genesis with a module, moved the nodes to the stock binary, and took one's disk away. It exited at every start, and asked for a build with the native contract.

**Cause.** A node that cannot run its next block copies a later state only if it has *outgrown* what that block needs. That meant a later version of the same contract, and not a contract that its build lacks altogether.

**Fix.** Such a contract counts too, while the node is not answering. If the state that it copies still needs the contract, it exits with the same words. A planned upgrade also went on needing a version of a contract that a module had since replaced, and no longer does.

**Cost.** A node that was given the wrong build says so only once it is level with its siblings, and waits while they are down.

`TestM1AnEmptyNodeNeedsNoNativeContractThatAModuleHasReplaced` and `TestM1APlannedUpgradeNeedsNoContractThatAModuleHasReplaced` show it. The two other tests in `harness/runaway/stock_test.go` keep the refusal.

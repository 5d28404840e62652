# A contract that was away for a while missed its Commit, Abandon and Timer

An independent tester, a model, found it. An upgrade of a Cosmos chain dropped a contract for ten seconds. A deal was executed without that chain's `Commit`, a call was cancelled without its `Abandon`, and a timer vanished.

The stand-in for the contract had none of those handlers, and the broker took that for success. A contract's next version could do the same on any engine.

Under rules 6 the work waits, is tried again and is reported, until the handler is back or an admin waives it. The ledger makes a block each second meanwhile. Under rules 5, drain a contract before dropping it.
See [the design](../owed-handlers.md), and the story "contract is away" in `broker/golden`.

# Handlers that are owed a run

Under rules 5 a missing `Commit`, `Abort`, `Abandon` or `Timer` counted as one that had succeeded, and a failed timer or `Abandon` was never run again. Independent testers, all models, showed seven ways to lose an escrow or a payment by that.

Rules 6 have one invariant: **a timer, pending call or leg ends only when its handler has succeeded, when the handler has nothing to do, or when an admin gives it up.** Until then `doctor` reports it.

| Question | Options | Choice |
|---|---|---|
| A contract lacks a handler | Refuse the contract at start. Fail every `Defer` and `Prepare`. Fail only a run that has effects. | The last. A node that refused a contract could not run rules 5. The second would break sound contracts that only set a timer as they defer, as the load generator's does. |
| A call outlives its handler | Give the Cosmos stand-in failing handlers. Hold the work in the broker. | The second, which covers a contract's next version on any engine. A call's record says which handlers it was deferred without, and only those may be absent at its end. |
| `Abandon` returns an error | Retry every error. Retry none. Retry `ErrNotReady` and panics. | The last. Any other error is how a contract declines, and a retry would undo a shipment that an officer is about to complete. |
| A timer returns an error | Drop it with a notice. Retry it. | Retry it. A notice is lost with its block, and the payment would still not be made. |

The first guess was to retry every error of a timer. But both of our own contracts with timers end by returning the error of `ctx.Complete`, as the manual allowed, and would have been retried for ever once a cancel came first.
A call that has ended is never pending again, so `ErrNotPending` still ends a timer.

Calls that were deferred under rules 5 have no such mark. Nobody knows whether they wrote, so they wait for the handler or a waiver.

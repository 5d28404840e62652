# `admin skip` reported a handler that it had not skipped

An independent tester, a model, gave an order for a `Callback` where the `Rollback` hung. Once the right order had freed the ledger, the first printed `skipped`, and the runbook
then has the admin pay for a call that was rolled back. An order for an `Execute` that had panicked printed it too, if its block had skipped another call.

**Cause.** The command took any waiver of the call, or any skip in the block, for its own.

**Fix.** A waiver counts only for the handler that the verdict calls for. An `Execute` is found by its own notice, as a `Send` was.

**Cost.** Nothing.

`TestASkipOfOneHandlerIsNotReportedOfAnother` failed without the fix, at its first case. The tester's script showed both.

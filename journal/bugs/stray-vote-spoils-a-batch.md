# One worker's stray vote failed other tokens' calls

A tester, a model, voted on an early run with an index that was 100 too high. The ledger rejected the gateway's whole batch, and nearly half of another token's calls failed.

**Cause.** Each caller validated its own operation, and this one was completed after that.

**Fix.** The submitter validates every operation as it joins a batch, whoever made it.

**Cost.** A call is validated twice, outside the submitter's lock. That was not timed.

**Test.** `TestAnOperationThatTheLedgerWouldRejectJoinsNoBatch`.

# A call with a document never stalls at a busy worker

A tester, a model, sent one to a worker that reads none, with a limit of 3 s. It was still open after 45 s.

The call was never offered, so it was never handed over, and each vote on another pair began its limit again. A stream now times any first call that it has read past and has in no run.

`TestACallStallsOnlyIfItsServiceHoldsItForAWholeLimitW6` in `internal/gateway/offer` shows it, with its hidden calls.

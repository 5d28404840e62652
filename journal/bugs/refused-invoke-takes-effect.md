# An invocation that was reported as refused took effect

An independent tester, a model, held a gateway's packets and killed it during a withdrawal. The Go client repeated the invocation at another gateway, and returned the contract's refusal. The held attempt then succeeded, after a deposit.

`Invoke`, `Complete` and `Cancel` used the retries of a read, which forget an attempt that had no answer.

They now remember one, and any error after it matches `ErrUnknown`. An attempt that found no connection, or that a gateway refused, leaves no doubt. Barring the key would give a definite answer, but needs a new operation. So the cost is an unknown answer where the lost attempt never arrives.

`TestAnErrorAfterAnUnansweredAttemptIsUnknownL5` in `client` fails without the fix.

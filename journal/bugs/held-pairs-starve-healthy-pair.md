# Held pairs used up a slow service's runs

An independent tester, a model, gave a service whose `Execute` takes 2 ms a call that was not ready on each of 256 lanes. Another caller's
healthy pair fell from 200 calls a second to one, and 480 of its 500 calls expired.

Each block moved a limited service's held pairs among its ready ones, where every retry took a run. So a healthy pair had one run for each round
of them. While they waited there, `ferry_ledger_held_pairs` and `doctor` missed them too.

Under rules 4 they stay in their own queue, and [leave the others three quarters](../retries.md). Under rules 3 the order is part of a block's result, so it stays.

`TestR5HeldPairsLeaveALimitedServiceThreeQuartersOfItsRuns` fails without the fix. Two more in `broker/retry_test.go` check that retries are not starved in turn.

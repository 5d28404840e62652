# An answered call stalls while its vote waits for room

A tester, a model, found it in a storm with blocks of 24 steps and a limit of 5 s. Workers answered in 20 ms, and 20 calls were rolled back as stalled.

The ledger took a worker for absent when no ballot or sign had landed for a limit, but those were waiting for a block. Under rules 8 a crowded or late block hardly counts towards that, and
[the gateway times](../who-times-a-call.md) a call in hand.

`TestACallStallsOnlyIfItsServiceHoldsItForAWholeLimitW6` in `internal/gateway/offer` shows it, in "votes wait for room".

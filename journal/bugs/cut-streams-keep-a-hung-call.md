# Streams that are cut often keep a hung call for ever

A tester, a model, read it in the code, and another showed it with logins that last less than the stall limit. The call was begun six times in 45 s, and held its pair.

Each new stream said that its worker had outlived the call, which gave back all of the call's renewals. Under rules 8 only a call that is under one limit old is forgiven. Under any rules, a worker that is still at
a call of an earlier stream is timed from when it began, if it lists its hands.

`TestACallStallsOnlyIfItsServiceHoldsItForAWholeLimitW6` in `internal/gateway/offer` shows it, in "streams are cut often".

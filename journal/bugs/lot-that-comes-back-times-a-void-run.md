# A call whose lot leaves and comes back stalls while it waits

An independent tester, a model, gave seven calls of 7 s to two shared copies with one hand each, on two gateways, under a stall limit of 10 s. One stalled, in three runs of three. A single copy executed them all.

Each gateway judges a copy's silence by the gaps that it has seen itself, so both took their copies out in turn. The first run of a call that came back still counted as its pair's, and started its limit in the new round, though its vote was void. An expiry or a failed bid that ended a run's round did the same.

A run whose round is over now starts no limit until it has been in hand for a whole one. So a call that hangs in it stalls as soon as before. Until then the gateway tells the ledger that the worker is at work.

On real processes, 4 of 36 such crews stalled a call before, and none after. `TestARunWhoseLotHasLeftAndComeBackTimesNoCallUnlessItHangsW6` fails without the fix.

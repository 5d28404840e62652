# A call whose lot leaves and comes back stalls while it waits

An independent tester, a model, gave seven calls of 7 s to two shared copies with one hand each, on two gateways, under a stall limit of 10 s. One stalled, in three runs of three. A single copy executed them all.

Each gateway judges a copy's silence by the gaps that it has seen itself, so both took their copies out in turn. By reading, the first run of a call that came back still counts as its pair's, and starts its limit in the new round, though its vote is void.

It is open, and no fix has been tried. `TestARunWhoseLotHasLeftAndComeBackTimesNoCallW6` shows that step in the gateway.

# A call stalls behind one that an earlier vote has decided

An independent tester, a model, stopped a worker's gateway just after a vote had left. Calls took 7 s, and the stall limit was 10 s. The next gateway offered the call again, and the first vote then decided it. Another lane's call stalled after about 4 s in its handler.

The gateway took a run whose call a vote had decided for answered, and freed its hand. The worker was still at it. The run behind it, whose shift that vote had outdated, was [timed though it was in vain](lot-that-comes-back-times-a-void-run.md).

A verdict does not say whose vote it was, so the gateway now waits for its next read of the baton. If its shift holds that, the vote was the worker's own and took another way. Otherwise the run is void, and keeps its hand until the worker drops it.

`TestARunThatAnEarlierVoteHasDecidedKeepsItsHandW6` fails without the fix.

# A call stalls behind one that an earlier vote has decided

An independent tester, a model, stopped a worker's gateway just after a vote had left. Calls took 7 s, and the stall limit was 10 s. The next gateway offered the call again, and the first vote then decided it. Another lane's call stalled after about 4 s in its handler.

The gateway takes a run whose call a vote has decided for answered, and frees its hand. The worker is still at it.

It is open, and no fix has been tried. Such a run should keep its hand until the worker drops it, as a void one does. `TestARunThatAnEarlierVoteHasDecidedKeepsItsHandW6` shows it.

# The calls behind a quarantined one shut out the service's other pairs

An independent tester, a model, hung one call and went on sending on its lane. Another service's calls to the idle callee were then refused with `BACKPRESSURE`, six of fifteen, and so were its deals.

**Cause.** A block puts off a pair that rests as it does those of a service that has had its time, and stated the calls of both as the callee's queue. That was true while a whole service rested.

**Fix.** A resting pair's calls are set aside and stated in no queue, as those behind a call that is not ready are. Only rules 8 have such rests.

**Cost.** Calls on the quarantined pair are saved until its window is full, and may expire there.

**Test.** `TestR8APairThatRestsIsNoBacklogOfItsCallee`.

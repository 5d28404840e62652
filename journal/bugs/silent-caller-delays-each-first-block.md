# A silent caller delayed the first block after each lull

An independent tester, a model, found it in the fix that has [a call wait for its source](../dismissals.md#a-call-waits-for-its-own-source). A hung peer's pending call cost other pairs 1 s after every 30 s of quiet.

**Cause.** A node forgot a silence once it had not asked for 30 s.

**Fix.** It waits again only once the peer has been heard, or the node has stood still. So after a partition heals, a block may run the inbox before the answer comes.

**Test.** `TestASilentSourceHasOneQuestionAtATimeAndIsNotAwaitedAfterALull`.

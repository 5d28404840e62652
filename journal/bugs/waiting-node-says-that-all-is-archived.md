# A waiting node reported no unarchived blocks

An independent tester, a model, read `ferry_history_unarchived_blocks` during a cold start, saw zero, and deleted old objects that were still needed.

**Cause.** The node's height was not known yet, and counted as zero.

**Fix.** Both metrics of the history are left out until it is known.

**Test.** `TestANodeThatDoesNotKnowItsHeightReportsNoBacklog`.

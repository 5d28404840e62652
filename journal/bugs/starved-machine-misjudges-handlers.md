# A busy machine made quick handlers slow, and let slow ones through

The audit saw validators refuse quick blocks in round after round on a starved machine. Tests failed now and then as well. Beside 16 busy loops on four cores,
`TestWorkAheadKeepsEachHalfOfTheBlock` failed in 2 runs of 300, and `TestASlowSendHandlerIsSpreadOverBlocks` in 1 of 4 (and in none of 5 beside 32).

There were three causes. The first was found from that test's result, and the others by reading.

- **A run was timed by the wall clock.** One pause of its thread made even `echo` slow, and spent the block's share.
- **A trial's tolerance grew with the square of the round.** That was to get past the first cause. But a round that was lost to a late proposer then let
  600 ms of slow runs through, and two such rounds 2.7 s.
- **Only a node that found the overrun itself forgot a service's quick past.** One that had given up its trial earlier went on to propose limits far too high.

A run of over 0.5 ms now counts for its thread's CPU time. Time off the core counts only if it recurs within 16 runs, as a handler's own waits do, or if the
watchdog finds the thread asleep or computing for 200 ms. Ferry's own contracts are never slow. The tolerance grows with the trials that have overrun, and one block of slow runs
outweighs the past on every node.

Taking the kernel's run-queue delay from the wall time was the first plan. But Go preempts a goroutine that has lost its core for 10 ms, and the wait that follows
looks like sleep to the kernel.

Each run costs one more system call, and is held to its thread. Other systems than Linux keep the wall clock. A handler that sleeps in fewer than one run of 16, for under 200 ms,
is not limited for that.

The tests in `internal/host/stopwatch_test.go`, `TestOneBlockOfSlowRunsOutweighsAQuickPast` and the script `tolerance.txt` fail without the fixes.
`TestCallsThatEachOutlastARoundRunOneToABlock` did not fail in nine starved runs before them, so its cause is inferred: two lost rounds explain it.

# `doctor` missed a stuck long call on a busy pair

An independent tester, a model, found it. A long call was pending past its deadline, and 300,000 settled calls followed it on its pair. Four runs of `doctor` in a row found no problem.

No list of pending calls is stored. `LongWatch` sweeps each pair from its newest call, 32,768 reads at a look, so it came to the stuck call last.

Every look now also reads the call that each pair's tally names as its first pending one, for up to 32,768 pairs. `TestAWatchFindsAPendingCallPastItsDeadlineBehindMoreCallsThanOneLookReads` in `broker` shows it.

Part of the bug is open. The tally's mark does not advance while any call of the pair is pending, so a stuck call that is not the marked one still waits for the sweep. Nothing says that a sweep is unfinished.
A full fix needs a stored list, or a field in `LongRoute` that has `doctor` ask until a sweep ends. Neither has been tried. `TestAWatchFindsALaterPendingCallOfABusyPairAtItsFirstLook` is expected to fail.

# `doctor` missed a stuck long call on a busy pair

An independent tester, a model, found it. A long call was pending past its deadline, and 300,000 settled calls followed it on its pair. Four runs of `doctor` in a row found no problem.

No list of pending calls is stored. `LongWatch` sweeps each pair from its newest call, 32,768 reads at a look, so it came to the stuck call last.

Every look now also reads the call that each pair's tally names as its first pending one, for up to 32,768 pairs. `TestAWatchFindsAPendingCallPastItsDeadlineBehindMoreCallsThanOneLookReads` in `broker` shows it.

That left a stuck call which is not the marked one, since the mark does not advance while any call of the pair is pending. So a node now says how long ago its last whole sweep began.
`doctor` keeps asking until that is no earlier than its own start, and each question takes the sweep further. After 20 s it reports `unchecked calls`.

**Cost:** beside a pending long call on a busy pair, `doctor` takes up to 20 s. Behind more than about a million calls it reports that problem though the call may be sound. The metric of overdue calls still follows the scrapes.

`TestAWatchSaysThatItHasMoreToReadUntilItFindsALaterPendingCallOfABusyPair` and `TestDoctorFindsNoRouteHealthyBeforeItsNodesHaveSearchedAllItsCalls` show it.

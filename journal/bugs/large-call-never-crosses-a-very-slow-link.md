# A large call never crossed a very slow link

An independent tester, a model, found it. A relay had 5 to 6 KiB/s to a ledger's four nodes. One call of 200 KB, with a small one after it each second, never arrived in 5 of 8 runs. The relay left its node every 9 to 40 s, and each move dropped the transfer.

Many moves were 15.0 s apart. A new stream's greeting had that long, even while it waited behind a large read on a connection that moved.
Bytes that move now earn the greeting time, as they do other answers. The cost is that a faulty node which sends other bytes can hold a relay for a minute more.
`TestAGreetingIsAwaitedForLongerWhileItsConnectionMoves` in `internal/relay` shows it.

Part of the bug is open. With more than 16 segments waiting, a relay reads by `ReadRoute`. That asks a second node when the first is left, or after 30 s, and lets the first go on. `ReadTails` does not, so a first test with no small calls showed nothing.
`TestASlowBacklogComesFromOneNodeAtATime` is expected to fail: the relay leaves a node that is slow to answer, and then two nodes send the segment. It fails with the 30 s raised to an hour too.
Two copies on such a link each get less than the 4 KiB/s that keep a stream. That would explain the moves after 9 and 40 s, but they have not been traced on real processes.
A fix would keep one copy moving at a time. It must not let a faulty node keep a read for ever, and has not been tried.

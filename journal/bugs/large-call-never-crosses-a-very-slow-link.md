# A large call never crossed a very slow link

An independent tester, a model, found it. A relay had 5 to 6 KiB/s to a ledger's four nodes. One call of 200 KB, with a small one after it each second, never arrived in 5 of 8 runs. The relay left its node every 9 to 40 s, and each move dropped the transfer.

Many moves were 15.0 s apart. A new stream's greeting had that long, even while it waited behind a large read on a connection that moved.
Bytes that move now earn the greeting time, as they do other answers. The cost is that a faulty node which sends other bytes can hold a relay for a minute more.
`TestAGreetingIsAwaitedForLongerWhileItsConnectionMoves` in `internal/relay` shows it.

Part of the bug is open. With more than 16 segments waiting, a relay reads by `ReadRoute`, which asks a second node after 30 s even if the first is moving. `ReadTails` does not, so a first test with no small calls showed nothing.
`TestAReadThatMovesForOverHalfAMinuteIsLeftToItsNode` shows the second request, and is expected to fail.
Two copies on such a link each get less than the 4 KiB/s that keep a stream. That would explain the moves after 40 s, and what an abandoned node still sends would explain those after 9 s. Both are inferred from the code, and not traced.
A fix would hold the second request back while the first one's connection moves. It must not let a faulty node keep a read for ever, and has not been tried.

# A large call never crossed a very slow link

An independent tester, a model, found it. A relay had 5 to 6 KiB/s to a ledger's four nodes. One call of 200 KB, with a small one after it each second, never arrived in 5 of 8 runs. The relay left its node every 9 to 40 s, and each move dropped the transfer.

Many moves were 15.0 s apart. A new stream's greeting had that long, even while it waited behind a large read on a connection that moved.
Bytes that move now earn the greeting time, as they do other answers. The cost is that a faulty node which sends other bytes can hold a relay for a minute more.
`TestAGreetingIsAwaitedForLongerWhileItsConnectionMoves` in `internal/relay` shows it.

There were three more causes. The first was seen in the test, and the others were read.

- A relay that left a node cancelled its read, but the node had written the answer already, and it went on filling the link. The relay now hangs up on a node that it leaves during a read.
- `ReadRoute` asked a second node after 30 s, however well the first was doing. It now waits while a message is coming at 4 KiB/s, for up to 32 MiB.
- A relay's belief that the link is slow lapsed after five minutes, and it then left its node. So no answer of over about 1.8 MB could cross at 6 KiB/s. The belief now lasts to the end of the message.

**Cost.** A faulty node that keeps a message coming at just 4 KiB/s can hold one relay's read of a backlog for longer than 30 s, as it already could the read of a tail. An audit still leaves it unless enough nodes have been as slow.

**Test.** `TestASlowBacklogComesFromOneNodeAtATime` was the expected failure. It carries 300 KiB at 6 KiB/s in 54 s. `TestALinkIsBlamedToTheEndOfAMessage` shows the last cause.

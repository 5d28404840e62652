# A cancel waited behind the calls that it would have freed

An independent tester, a model, found it. A stalled callee had a backlog, and its ledger had no more room for it. The cancel of the stalled call was never sealed, and the call was later executed. A deal's abort waited in the same way.

A cancel joined the end of its pair's outbox, which waited for a receipt.

Under rules 6 the cancel of a sealed call waits among the route's answers. That of any other call is sealed right behind its call, and no sooner, since the peer would freeze its sender. Peers read the same message as before,
and nothing is slower. See the story "cancels behind a backlog" in `broker/golden`.

# A call stalled while it waited for a void `Vote`

A tester, a model, cancelled a call of 20 s that a Go worker had begun. The pair's next call stalled after 10 s in `Vote`.

[An earlier fix](worker-counts-on-a-void-vote.md) has a pair's next run wait until the void `Vote` returns. The gateway counted that run as in hand. It also forgot a run whose call had stalled, though the handler was still at it.

A void run now keeps its hand until the worker answers or drops it, and its pair's next run is not timed meanwhile. The gateway tells the ledger that the worker is at work for as long as it sends heartbeats.
A worker that leaves a void run without a word shows that by answering one that seemed to wait.

**Cost:** behind a `Vote` that never returns, calls wait until their deadlines, where one stalled in each limit. They cannot run: what that `Vote` has reserved is not given back (W3).
A new stream [is told of the last one's runs](call-stalls-behind-an-earlier-streams-vote.md).

`TestACallThatWaitsForAVoidVoteDoesNotStallW6` fails without the fix.

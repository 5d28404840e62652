# With finality over 30 s, no unary write was ever answered

An independent tester, a model, set `finality_ms` to 32,000. `Withdraw`, `Cancel` and `Call` were `UNANSWERED` at every try, and a Go worker stopped for good once its 64 requests of votes were all resending.

The gateway waited a fixed 30 s for a block, and each resend needs a block of its own. It now waits for the ledger's interval and finality too. The Go client's patience stopped doubling
at 2 minutes and the Python example's was 40 s, which did the same. Both now grow past any finality that a network file allows.

The cost is that a client which has sat through a long halt is as slow to leave a gateway that answers pings but no calls.

`TestARequestWaitsOutItsLedgersFinality` and `TestPatienceGrowsToAnyLedgersFinality` show it. `TestARequestThatTimesOutIsGivenTwiceAsLong` shows the Python change.

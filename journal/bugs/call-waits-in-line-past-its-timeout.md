# A call waited in line past its timeout

An independent tester, a model, sent a call with a timeout of 1 s behind one with 55 s, in an outage. It was not refused at 5 s, but saved after 26 s.

Only the head of a line was timed. Now every call in line has its place in one heap of deadlines.

`TestACallIsRefusedAtItsTimeoutWhereverItStandsR8` shows it.

The same tester cancelled a call that was in line, was told `NOT_FOUND` and never to retry, and saw it execute. A gateway that still holds the call now answers `BACKPRESSURE`, which is retried. It finds calls by its table of resends, which has none with `after`.
`TestACancelThatPassesItsCallInLineMayBeSentAgain` shows that.

# Handlers that called two ledgers deadlocked after an outage

An independent tester, a model, had an `Execute` on each of three ledgers send one call to its caller and one to the third ledger. After an outage in which apps
filled the windows, 952 calls were open after 70 s, and the pairs moved only as calls stalled. With both calls sent to the caller, all ran in a second.

[The waitlist](calls-that-call-back-deadlock-after-outage.md) counted a run's gain for each peer. Such a run showed none, though it takes two places and frees one.

Gain is now counted over all peers, and is kept on every route that the run sent on. Otherwise the route of a run's first call would never have a list.
So more handlers get one, and behind a stuck callee those save more calls before they wait.

`TestR8HandlersThatCallTwoLedgersDoNotDeadlock` fails without the change. The tester's case now ends in 2 s.

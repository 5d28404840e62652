# One 503 shut a pair out while other pairs' offers hung

An independent tester, a model, let a webhook hang on the offers of 30 lanes, with 16 connections. A sound pair got one 503. Its offer was not repeated, and its calls stalled.

Pairs that hang have [a quarter of the connections](hung-pairs-roll-back-a-sound-pairs-call.md). One whose call stalled before its turn there moved to the quarter of those that had only failed, and hung there for 30 s.

Such pairs now have a quarter of their own. Leaving them with the hung ones would shut out an offer that hung once, since hung verdicts never give up their place in that queue.

**Cost:** failing pairs can have three quarters of the connections, where they had half. Those that are known to hang still have half at most.

`TestPairsThatHangShutOutNoPairThatFailedOnce` fails without the fix in its first case. Its second guards the offer that hung once.

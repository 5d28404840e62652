# A void `Vote`'s hand went to a later run, and the call that had waited stalled

A tester, a model, gave a Go worker with two hands calls of 20 s, and cancelled one. That pair's next call stalled after 13 s in `Vote`. The last release did not do this.

A run that [waited for a void `Vote`](call-stalls-behind-a-void-vote.md) gave up its hand, and then queued for one behind a later run. The gateway took it to be in hand as soon as the void one was dropped.

Both now go by one rule: **a free hand goes to the run that came first, of those whose pair has none.** In the worker, one queue replaces the semaphore and both waits for a pair's earlier run.

The gateway also took any vote on a run that seemed to wait as proof that every void run had ended. Such a vote may only have overtaken a live run's, so beside one it now proves nothing.

`TestAVoidVotesHandGoesToTheRunThatWaitedForItW5` and `TestAVoteThatOvertakesAnotherFreesNoVoidRunsHandW6` fail without the fixes.

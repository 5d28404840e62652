# A second copy of a worker stalls calls that one copy answers in time

This is open. Two independent testers, both models, gave two copies of a Go worker 64 calls on eight lanes, a third of them of 3 s and the rest of 0.1 s. In 4 of the second tester's 20 runs one call was
rolled back as stalled. The work took 61 to 106 s, where one copy alone took 52 s in its one run.

The workers' logs show the cause. The holder is silent for 3 s in a slow call, the standby answers a quick one on another lane, and so takes the baton. The holder's vote is then void, and the call is begun again.
[The last fix](bug-second-copy-starves-a-slow-call-among-quick-ones.md) makes each change of hands decide a call, but they go on for as long as there are slow ones. A lap of the lanes can take 24 s of the 30 even with none.

No fix was built. The ledger cannot tell a holder that is busy from one that is dead, and a standby must take over from a dead one within a few blocks. A longer wait for the standby breaks that. Counting the old
holder's vote would let two copies sell the same stock. What would do is a sign of life that the holder puts into blocks while it works, with a bound for a handler that hangs. That changes the baton's rules.

`TestASecondCopyLosesNoCallThatTheFirstAnswersInTimeW2` shows it.

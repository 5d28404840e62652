# Calls stalled while the only live shared copy finished a long run

[An earlier fix](hung-copy-comes-back-with-no-free-hand.md) left this open. A shared copy lost its connection in a run that took up its only hand. Calls that only waited for it then stalled.

**Cause.** Only a stream showed the ledger that a copy was at work, and this one had none. A gateway refused it while another copy was in the crew, even a dead one. And once the run's first call had ended, the Go client asked for no stream until `Commit` could run.

**Fix.** With each such refusal, the gateway submits a timed heartbeat if any of the service's calls waits. Its shift never votes, so no pair moves. A Go copy with no free hand asks for its stream at once, unless the gateway is of the last release. No rule changes.

**Cost:** one operation a second for each such copy while calls wait. If its run never returns and no other copy lives, calls wait until their deadlines, as they do for a worker that is not shared. If it finds the crew empty, it has pairs until it is taken for hung. The heartbeats are too rare for a stall limit of under two seconds.

**Left:** a call that the ledger knows to be in the dead copy's hands still stalls. Only taking that copy out would release it, and a summons each second would also take out idle live ones. `TestASignFromOutsideTheCrewKeepsItsCallsWaitingW6` shows it.

**Tests.** `TestNoCallStallsWhileTheOnlyLiveCopyFinishesALongRunW6` and `TestACopyWithNoFreeHandIsHeardBesideTheDeadW6` fail without the fix.

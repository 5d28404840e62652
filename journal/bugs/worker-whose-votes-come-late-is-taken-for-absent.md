# A worker whose votes come late is taken for absent

The script of [an earlier bug](answered-call-stalls-while-its-vote-waits.md) found it, in one run of five on a starved machine. The ledger had heard nothing that it counted for 5.3 s, and most blocks had room.

The workers' record of that run shows both copies voting throughout, and almost every call expiring. So their ballots took seconds to land, and were void by then. A gateway with a backlog signs little more than it thinks
the next block will take, so its blocks need not look full, and each service's operations wait in order. The ledger counted only ballots that took effect, and signs of a shift that could still vote.
That the ballots waited in the gateway is inferred: the run kept no figures of its queue.

Any ballot or timed heartbeat now shows that the service is at work, void or not. So a worker is never absent while its queue moves.

The cost: beside a copy that states no concurrency and neglects a pair, another copy's void votes keep that pair's call from stalling. Its deadline still ends it.

`TestAWorkerWhoseVoidWordsKeepLandingIsNotAbsentW6` in `broker` shows it. The script was then right in six runs of six, which at its old rate would happen one time in four.

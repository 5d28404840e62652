# Locked rows took every connection of the PostgreSQL connector

An independent tester, a model, kept a transaction open that had locked an unanswered row on each of 200 pairs. A sound pair's incoming call stalled, and an outgoing one took 73 s.

**Cause.** The statement that records answers was outside the rations of connections, and always waited 2 s for a lock.

**Fix.** It takes its connection and its wait for locks as votes and verdicts do.

**Test.** `TestPairsWhoseRowsAreLockedShareHalfOfTheConnections`.

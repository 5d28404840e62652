# A node that came back during a move stayed on the old bucket

A tester, a model, started a node just after `admin archive` had begun. For ten minutes it signed through the old bucket, so that bucket's loss and one more node's halted the ledger.

**Cause.** A node asked its siblings when it started and when it began to answer. Both came before over a third had moved.

**Fix.** Reports carry the archive's edition. A node that hears of a later one asks at once, and then with a backoff until it has that edition. It still takes only what over a third say.

**Cost.** A liar can have a node ask once in each backoff, and so use that up before a true move.

**Test.** `TestANodeThatIsBackDuringAMoveFollowsIt`.

# A stuck listener stopped every outcome

An independent tester, a model, left a listener in a transaction until PostgreSQL's queue of notices was full. No more outcomes were written, since a
pair announced its last ones before it applied any more.

Announcing is now a statement of its own, with its own kind of problem. After a failure it has the queue give back its room.
`TestOutcomesAreWrittenWhileNoneCanBeAnnounced` shows it.

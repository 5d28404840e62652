# A connector that is upgraded before its gateway waits for its backlog

An independent tester, a model, found this in [the wait for lost rows](new-call-spends-a-lost-payment.md). It upgraded a PostgreSQL connector first, against the documented order, while 600 slow outcomes waited. Another pair's sound call stalled, and no problem showed.

**Cause.** The last release cannot list a service's open pairs, so the survey never ends. Each start then waits for the whole backlog before it votes.

**Still open.** Each option below takes an unknown for "no row is lost", so that a new call could again spend what a lost trigger had paid. That is worse than a rollback, so none was built.

| Option | Judgement |
|---|---|
| Vote at once if the gateway cannot list | It drops the guard after every restore. |
| Survey the pairs that the database knows | A restore may lose a pair's first call. |
| Vote at once if the server has not restarted | A clone, or a database that the connector left and came back to, has lost rows with no restart. |

**Test.** `TestTheLastRelease/serves_a_connector_with_a_backlog` is an expected failure.

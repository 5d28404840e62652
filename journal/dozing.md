# Dozing

## The problem

An idle PostgreSQL connector asked for its outbox's news every 10 ms. It and its sessions took nearly 8% of a core. The target is 0.3% for both, with no slower send.

## The options

| Option | Why not |
|---|---|
| Poll less often | A call after a pause waits longer. |
| Poll inside the database, in one long statement | It still wakes a hundred times a second. |
| `NOTIFY` from the trigger, only while a copy dozes | A transaction that has notified cannot be prepared. So an XA app would fail, and only after a pause. |
| Logical decoding | It needs a server setting, a slot and more privileges. |
| Sleep in the database, and let the next row cancel that sleep | Chosen. |

A signal is no part of the app's transaction, so it takes no lock to the commit and suits `PREPARE TRANSACTION`. It comes just before the commit, so the copy is already polling when the row shows.

The flag that tells a writer to signal is a sequence. A table would have been read in the app's snapshot, and could have failed a serializable transaction. A busy connector never sets the flag,
so its writers only read it. A copy does not doze while any transaction has written to the outbox and not ended, since that one will not signal again. `schema/08f-doze.sql` has the order of the steps.

No answer rests on a signal. A sleep ends after 5 s in any case, and a signal that strikes the next statement only begins a new term.

The other timers then were most of the cost. While a copy dozes its heartbeat is once a second, and its probe of the ledger, its look for a replay and its count of held votes wait for a cause.

## The result

`BenchmarkIdle` ran with 17 rows, three times for each build, all six at once on four cores of a busy Xeon.

| | Polling | Dozing |
|---|---|---|
| The connector, % of a core | 3.58, 3.62 and 3.61 | 0.24, 0.22 and 0.20 |
| Its sessions | 4.04, 4.09 and 4.07 | 0.14 in each |
| From an insert until the row is read and durable: the median, in ms | 5.7, 5.6 and 5.8 | 5.7, 5.3 and 7.4 |
| The longest | 79, 17 and 22 | 15, 16 and 16 |

Together that is 0.34 to 0.37%, **which misses the target**. It was 0.42% while each heartbeat also looked for outcomes that another copy had left unannounced. In those runs the medians were 4.7 to 5.1 ms, against 4.6 to 5.8.
An earlier pair of runs, beside other heavy work, gave 74 ms against 36, and was not traced.

What is left is mostly the heartbeat and the reporter, each once a second. A slower heartbeat would need a longer silence before a copy is put out, and so a slower failover.

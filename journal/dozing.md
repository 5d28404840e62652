# Dozing

## The problem

An idle PostgreSQL connector asked for its outbox's news every 10 ms. In `BenchmarkIdle`, on a busy machine, it took 4.2% of a core and its sessions 3.5%. The target is 0.3% for both, with no slower send.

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

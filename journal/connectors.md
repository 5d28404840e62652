# Connectors for PostgreSQL and HTTP

A back office in Java needed 194 lines of plumbing for 31 of business, and had no failover. Its vote reserved nothing that a teller could see, so a caller heard "debited" for a debit that could never be applied.
Only the chosen design was built in each case below. The other options were judged on paper, and have no figures.

## The order of the outbox

Rows commit out of the order of their sequence numbers, so a reader that follows the highest number loses some.

| Option | Judgement |
|---|---|
| Read only below the oldest open transaction | One forgotten session stops every call. |
| Lock the pair at each insert | A pair then gets one commit for each wait for the disk, and the app gets new deadlocks. |
| Logical decoding | It gives the true order. But it needs a server setting and a replication right, and in PostgreSQL 15 a slot does not survive a failover. |
| Mark each row as taken | It costs a write for each row, and each poll passes the dead rows since the last vacuum. |
| **Draw the ordinal in a deferred trigger, and find new rows by comparing snapshots** | Chosen. The trigger runs after all of a transaction's waits for locks, so transactions that conflict are ordered as they committed. A poll reads only the transactions that its last snapshot did not have. |

A pair reads as of the last poll's snapshot, and not the present. It could otherwise take a row whose predecessor has a lower ordinal than any that it has been told of.
The order need not be stored. Transactions that commit at the same time have none that an app could see, and all others sort alike after a crash.

The connector polls every 3 ms while busy, and [dozes](dozing.md) while idle. `NOTIFY` in the trigger would hold one lock for the whole database through each commit's wait for the disk, and bars `PREPARE TRANSACTION`, which Java's XA needs.

## One call for each row

A key from the row's number is wrong, since a database that is put back gives its numbers again, to other payments. A dated key is forgotten after an hour, and a backup is usually older.
So a key is random or the app's own, and the ledger keeps it for good. That costs the ledger one record for each call.

An outcome names only a key, and that key may belong to an older call with other content. So an outcome waits until its row has had its own answer. An outcome with no row is kept as a stray, since it means that money has moved which the books lack.

## One transaction for each call

The first plan ran a whole run of calls in one transaction. With 256 random accounts of 100,000 in each, two such transactions share a row half of the time. They would deadlock with each other and with tellers,
and one failure would undo the rest. A procedure that commits after each call holds only that call's locks, and still costs one round trip for a run.

Only the last commit of a run of votes waits for the disk, which makes the earlier ones durable too. Nothing else waits, because a crash undoes a whole suffix, cursors included, and the streams then repeat it.
That last commit is left to the end of the statement. Inside the procedure, a timeout would end its wait for a standby and still report success.

## An inbox between the cursor and the function

A service has one cursor, so a verdict that cannot be applied would stop every pair. Verdicts therefore enter an inbox in the transaction that moves the cursor, and each leaves it in the transaction that applies it.
Parking only the failures would have saved about 15 µs a call, for two paths that must agree on order. A pair votes on nothing while its inbox is a second behind, which bounds the inbox.

The webhook connector has the same shape, with a file for an inbox. It cannot share the service's transaction, so it delivers at least once, under IDs that depend only on the call.

## Fencing

No answer depends on a lease. Two copies may send the same rows, since keys and `after` make that harmless. They may vote on the same call, since the first stored vote is the answer. The table of copies only spares them that work.
It is unlogged, so a crash, a promotion or a restored backup empties it, and every copy must start again from what the database then has. That proved [too little for a dump](restored-databases.md).

Each request is one statement. With transactions that span round trips, a paused copy would keep its locks on accounts.

## Doctor

`doctor` reads only ledgers, and often runs where the database cannot be reached. So the connector sends its problems to the ledger with `Report`, which any app may use.

## Speed

The CPU of one session, with nothing beside it, shows the limit for a database. The figures are microseconds for one call, with the example's functions.

| Step | µs |
|---|---|
| The app's transaction, with both triggers | 135 to 150 |
| Reading the row, and recording its answer | 25 to 33 |
| Taking an outcome and a verdict into the inbox | 25 to 35 |
| Writing the outcome, with the app's trigger | 50 to 65 |
| Voting, with `reserve` | 80 to 90 |
| Applying the verdict, with `commit` | 50 to 65 |

That is about 0.4 ms for a call each way, so two databases on 32 cores could carry 40,000 a second. The connector's own process adds 50 to 65 µs.
With 32 writers the same app transaction cost 800 to 1,100 µs. Its profile is flat, and its sessions mostly wait for the log and for hot accounts. The app alone therefore inserts only 6,000 to 8,000 a second, and that is the limit.

| Change | What it gained alone |
|---|---|
| Finding a row's source with one query, not two | About 15 of the 160 µs of the app's transaction. |
| Announcing many outcomes in one transaction | The database's CPU for a backlog fell from 450 to 300 µs a call, in one run of each on a busy machine. |

At first each outcome's own transaction sent its notice. Half of the connector's sessions then waited for the lock that `NOTIFY` takes, the very one that the outbox avoids.
That showed only with a backlog, because the app's inserts were slower still. Keys now wait in an unlogged table, so that a run which fails loses no notice.

## Wrong guesses

- An error in `reserve` was first meant always to hold its pair. One malformed payload would then cost a whole stall limit. Errors of data now refuse the call, and are reported.
- The first storm hung, and the fault was the test's. It found the server's processes in the kernel's list of children, which skips some while others end. One survived, and kept the next server from starting.
- Ten safeguards were taken out one at a time. Two tests passed all the same, those of a late offer and of a vote before the replay, and were made stricter.

## An open snapshot

While a snapshot stays open no dead row goes, and a scan passes them all. At 100 payments a second each way, the pages read for a payment went from 243 to 561 in 150 s.
The announcements were 241 of those, and now begin at the oldest transaction that may have left one. With blocks of 200 ms the run then went from 294 to 633, nearly all of it in `ferry.pairs` and `ferry.copies`.
Those rows are updated in place, and even an index that finds the newest version first leaves the check of the primary key to pass the others. So they need a design with no such key.

One was built later, and is in `experiments/marks/`. Each counter is part of its key, so a read finds the greatest first, and `ferry.pairs` becomes a view. Both builds ran once, side by side, on a machine with seven times more work than cores.

| Pages for a payment, in each half minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Rows updated in place | 251 | 253 | 358 | 416 | 395 |
| Counters as keys | 273 | 243 | 324 | 343 | 291 |

It was not taken. The reads of `ferry.incoming` still doubled, for a cause that was not found, and cursors are still updated in place. Each heartbeat would make two calls for every pair, and each batch would leave dead index entries with no snapshot open too. Those costs could not be measured on that machine.

One run went to 1,893 pages. Once the inbox had been analysed while nearly empty, a look-up by pair and ordinal seems to have scanned the index of the replay's order. That index is now partial, and the next run had no such jump.

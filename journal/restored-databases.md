# A database that was restored

Testers, all models, made the PostgreSQL connector pay twice or skip verdicts in eight ways, mostly with no sign. It had taken a living connection for an unchanged database, and a visible row for a durable one.
The invariant is now that, after any restore or failover, either the books match the ledger or a problem says where they do not. Only the chosen options were built.

## Knowing that it happened

A physical copy is whole when it opens, and ends every session. A logical one has neither property: rows come before triggers, and `pg_restore --clean` keeps the sessions.

| Option | Judgement |
|---|---|
| Count on the unlogged table of copies being empty | This was the first design. `pg_dump` copies such tables. |
| Wait for Ferry's own triggers | The app's come later. |
| Refuse the app's inserts too until the operator has spoken | It would stop a bank after `pg_upgrade`, and rows that wait do no harm. |
| **A row that names the cluster, table and transaction that wrote it, and an operator's word** | Chosen. The transaction's number catches a reload of data alone. A tool that copies that table row by row gives a false alarm, which only costs the word. |

Each batch of events also names the cursor at which it began. That needs no guess about how the database went back.

## Nothing leaves before it is durable

The first design had the app's own commit wait for the standby. But a wait that is cancelled leaves the row visible, and an app may choose `local`. So the connector commits once more after it has read, and sends only then.
That commit sets a sequence, which writes to the log, takes no lock and leaves no dead row. It is a statement of its own, since a cancelled wait shows only as a warning, and the app's code may raise others.

## Replaying in order

Two rules do separate jobs. No new reservation while a lost one waits keeps money from being promised twice. The ledger's order, outcomes included, lets each lost one be made again.

Strict order alone can block itself. A lost reservation may need the money of a stray, whose row the operator enters again, and whose outcome then queues behind later ones.
So while the replay is stuck, events that need no new reservation go on. A pair that fails for its own reasons is passed in the same way. Lost reservations never pass each other.

The client does not say when a stream has caught up. So a term lists the service's calls from its cursor, and takes no outcome until those verdicts are in the inbox.

A vote that the old primary gave can still be on its way when the new one begins to reserve. Its verdict then starts a replay of its own, and a problem shows if the money is gone.

A lost reservation is not the only sign that order matters. So is a deferred call's end with no completion, and an outcome with no row.

| Option | Judgement |
|---|---|
| Order every catch-up | A plain restart would then apply its backlog one event at a time, and take no calls meanwhile. |
| Hold a verdict until its call is completed again | The app may never do that, and lost reservations behind it would stop the whole service. |
| **Begin a replay on any of the three signs, and report what it cannot mend** | Chosen. |

A tester, a model, found three faults in the first form of that. `causes_test.go` has a test for each.

- A failing pair's lost row kept the replay going for ever. Such a pair now gives up the turns of all but its lost reservations, after 10 s. Doing that at once let one deadlock shuffle its outcomes.
- Each remade row waited a block for its resend, and the service took no calls meanwhile. A look-up now answers such a row.
  Taking new calls meanwhile was tried and undone, since one spent what a lost row had paid. For the same reason a term's votes wait until its past outcomes are in the inbox.
  A lost row whose call is still open begins no replay, so votes [wait for its code](bugs/new-call-spends-a-lost-payment.md) too.
- The standby kept an old problem, so its pair was passed over. A service's first copy now deletes those.

A lost row with the app's own key looks the same whether code or the app made it, so [each begins a replay](bugs/own-keys-get-outcomes-in-any-order.md).

## Keys

A default key from the event and a count makes code that runs again repeat its calls under the same keys. Skipping keys that already have a row was rejected: an operator who had entered the stray by hand would then pay twice.
The insert fails instead, and the pair shows a problem.

A row that is deleted and entered again has the same event twice, so the event includes a count of its earlier runs, which the database keeps. The row's time would not do, since a row that is made again after a restore has another.

A trigger that waits for several pairs gets another key if another outcome comes last. The connector then sees a call with no row, and a new row. That looks the same whether the row repeats the call,
or is a new one beside a call whose cause was lost. So no rule can always choose rightly, and the question is who decides.

| Option | Judgement |
|---|---|
| Replay in the ledger's order | The first run did not follow that order either. |
| Always apply events one at a time | One failing pair would hold up every other. |
| Draw keys from the row's content and a count | It needs no order. But a row with a time or a serial number in it would then be paid twice, and that is the commoner case. |
| Send the new row under the lost call's key if their contents match | A row would have two keys, and `trace` and `prove` would not know the app's. It does nothing for contents that differ. |
| **Keep the new row back until the call has a row, or the operator has given it up** | Chosen. Rows that the ledger already has go past it, since their outcomes may make the missing row. |

That rule first held for each pair alone, and took a row that was entered by hand for an explanation. Both let repeats through. The repeat may go to another pair, and may be made long after the lost row was entered.
The rule now holds for the whole database, and only the operator's word ends the doubt about a call whose row was entered by hand.

| Option | Judgement |
|---|---|
| Tell operators to enter rows one stage at a time | Tried. A slip paid twice. |
| Doubt only the rows of events that are older than the lost call | The last event may be a new one, or the `not_saved` of a cancelled repeat, which has no block. |
| List the waiting rows in triggers, as before | A row that is entered and one that is drawn at the same moment miss each other. |
| Look for open calls only on pairs that the database knows | A restore may lose a pair's first call. So the gateway now lists a service's open pairs. |

The cost is that all calls with drawn keys wait for the operator if such a row is lost for good. After each start they wait for a look-up of the service's open calls, and for every service's connector.
A survey first [bars the calls that are still on their way](connector-fence.md).

## Cost

Each step of the app's code now ends by resetting the session, each event is fenced, and the inbox has more indexes. The parts were not measured apart.
The machine had 8 cores, shared with other work, and the runs alternated.

| Benchmark | Before | After |
|---|---|---|
| `BothWays`, 20,000 payments, a second each way | 3,124 and 3,420 | 2,036 and 1,966 |
| `LoneCall`, mean ms beyond the Go client | 4.8 and 8.7 | 5.1 and 5.1 |

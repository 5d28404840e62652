# What a replay can put right, and what it cannot

[The replay](known-restores.md) left five faults as caveats in the manual. Each was looked at again. Two are fixed, one is half fixed at the second attempt, and two need knowledge that only the app has. [A later attempt](books-that-differ.md) ended most of what this leaves open.

## Money that is spent again after `ferry.pass_over`

The statement did two things: it let later events go first, and it let the replay end. Only the second spends money twice.

| Option | Judgement |
|---|---|
| Remove the statement | A trigger that needs a later outcome would stop its database for good. |
| End the replay only once the event has succeeded | A trigger that had been failing before the restore has paid nothing, and would stop all other work. |
| **End it once the event has succeeded, or the database lacks nothing that the ledger has** | Chosen. |

A payment leaves a row, a reservation or a completion, and the ledger shows each one that is lost. If none is, the database looks just like one that was never restored and has a failing pair, beside which new work has always gone on.
A lost row does not say who made it. So while an event is passed over, any stray holds the database until the operator has entered or deleted it. That is the cost.

## Outcomes that are overtaken

A lost row is made again too late if no block dates the code that made it. There were two kinds of such code, besides what the operator passes over.

**A trigger on a row that was not saved.** Five remedies had been rejected, on the belief that the ledger knows nothing of such a row. That was wrong: the client withdraws a key before it reports a refusal, and a cancel does too.
So a look-up tells such a row from a new one. The fix that was built sent it in a replay, and ran its triggers before it took any row for lost. Its outcome had a queue of its own, since it would otherwise wait behind the very outcome whose row its trigger was to make.
That also closed a hole which nobody had listed: the replay ends before such a trigger has run, so a new call can spend what it had paid.

**It was undone.** The wrong guess was that first is a safe place. A withdrawn key says that the trigger had run, but not when. A tester [showed it running before verdicts that had preceded it](bugs/replay-runs-an-unsaved-rows-trigger-too-early.md).

| Option | Judgement |
|---|---|
| Run such triggers first | Built, and kept in `experiments/unsaved-first/`. A trigger that pays only if the money is there pays nothing, and a peer collects that money again. One that always pays fails, and the replay stands still. |
| Run them last, but before the replay ends, and sooner if an outcome's row is missing | Not built. It should stop the new call's spending, but such a trigger can still see money that came after it. |
| Run them after the replay, as 0.7.0 does | This is left for rules 7, as a known issue. It can spend money twice too, but needs a new call that arrives before the trigger has run, and it stops no replay. A storm of 12 restores with such triggers ended with two of their calls unbooked as strays, and four pairs waiting in doubt for the operator. |
| **Have the ledger say which block withdrew the key, and run them at its end** | Chosen, under rules 8. Both attempts had taken for granted that no block dates such a row. One did, and only the key's record failed to say so. |

The trigger first ran just after that block, as an outcome's does after its own, so the place is as good as any other event's. Before each event, a replay at first looked up every row that has no known call: at first all of the outbox, and then those that code has made again. It keeps one snapshot of what it has looked at, where the first fix marked each row and crowded out its own look-ups.

The storm passed with two seeds: 12 and 11 restores, and 14,089 calls with nothing wrong. So did both scripts that had undone the first fix. A third seed failed: nine refused rows were still unanswered after its 100 s, with no stray or problem. A pair's refused rows leave one at a time, and none leaves in a replay, so the storm builds a backlog. Given longer, that seed drained in 80 s with its books right, against 15 s with no restore. That slowness is not mended.

The cost was that a replay beside 150,000 unsent rows took 32 s on four busy cores, against 2 s for 0.7.0 on another day. Each withdrawn key takes a few more bytes. A row that is cancelled out of turn can still be placed late, behind an earlier row of its pair that was withdrawn after it.

**A `reserve` whose call was decided late, or not yet.** This is still open. None of these was built.

| Option | Judgement |
|---|---|
| Hold the pair's later outcomes until `reserve` has run again | For an undecided call that is new work, and no record says whether the lost database had reserved it. It may spend what a held outcome's trigger had paid, which is worse than the disorder. |
| Let the row leave only after its call's verdict | A call that was offered early may never arrive. One faulty caller could then stop a pair to a third member until a deadline of its choice. |
| Recognize the maker by hashing each call's `id`, as a default key is drawn | It proves that the lost database had reserved that call, so it is safe. But it does nothing for the app's own keys. It needs offers during a replay, and all of the pair's earlier calls reserved out of the ledger's order. It is the one to try next. |

## Finding the withdrawn rows

Those look-ups [halted a replay in two ways](bugs/replay-needs-every-unsent-row-denied.md). Only the last option was built.

| Option | Judgement |
|---|---|
| Look each pair up only as far as its first unknown row | Refusals come in turn, but any row can have been cancelled, and the restore may have lost the cancel. It needs one denial too. |
| Look rows up in large batches that deny nothing | The cost still follows the backlog. |
| Make a withdrawal an event of the stream of outcomes | The cursor would bound the work. But every withdrawal would pass through the inbox with no restore too, racing the refusal that has its reason, and the history would need another index. |
| **List each service's withdrawn keys in the ledger's state** | Chosen. One request has 4,096 of them. The replay beside 400,000 unsent rows took 2 s, in one run. |

The list is read from its start, since a row may have been withdrawn long before the backup and have had no outcome yet. Rows are now placed in the order of their withdrawals, so one that was cancelled out of turn is no longer late.

## Calls that no code makes again

A better date for one kind of event mends only that kind. [Every event](bugs/new-call-spends-what-a-lost-call-has-taken.md) can first have run out of the ledger's order, and the record of that order is what a restore loses.

| Option | Judgement |
|---|---|
| Always apply events in the ledger's order | One failing pair would stop all others, and two ledgers still have no order. |
| Write the order of each first run to the ledger | A write and a block's wait before each row that code makes can leave. |
| Keep the replay on while a drawn key is lost | It also holds the app's own rows, whose money is spent already. And a row that an undecided call's `reserve` had made could never come again. |
| **Reserve nothing new while a drawn key is lost, unless that `reserve` drew it** | Chosen. It asks what is missing, and not why. |
| The same for every lost row | One `ferry call` as that service would stop its peers, on a database that was never restored. So a key of the app's is left as a known issue. |

The exception hashes the first four keys that `reserve` would draw for the offered call, and for the next 1,023 of its pair. A match proves that the lost database had reserved that call, and so had voted on those before it. With no match the operator decides, which is safe.

That finds the maker of a row that `reserve` had made, but only once its call is offered again. Its source may be down for a day. To keep that row's outcome in turn, the later outcomes of a pair to a third member would wait as long, or for good if the call never comes.
Nor can a stray's key say whether to wait: the backup and the ledger are the same whether the lost database had reserved an early offer, or a trigger had drawn the key on a row that the app itself entered. In the second case no code makes the row again.
So the choice is which outcome waits for the operator, and it stays the late one, as `overtaken`.

## Books that differ from what the caller was told

Take two histories. In one `reserve` drew the ticket 7 and wrote it in a table of the app's, and in the other it wrote 7 in another table. The backup, the payload and the ledger's result are the same in both. So nothing that Ferry can read says which rows to write, and only the app's code can make them from the result.
Ferry gives `reserve` and `commit` that result, and reports any other. A completion from the app's own transaction is the same, without even code to run again.

Ferry could stop the replay at each mismatch. That books nothing rightly, and a result with a time in it would stop every replay at every call.

## Two waits that stay

**One failing event stops a replay.** Take a trigger that fails now, and a later outcome whose row is lost. In one history the trigger had paid and made that row, and in the other it was failing already and the app had entered the row. If the row has a key of the app's, the backup and the ledger are the same in both.
To go on spends the money twice in the first, so only the operator can let it. Going on unasked is safe only when nothing is missing behind the event, which is the rarer case and was not built.

**Triggers' calls wait for another service's ledger.** A database can be copied, be left while the connectors work on the copy, and then be used again. Its server, its identity and all its rows are as they would be had the connectors only been stopped.
The other service may have made a call on the copy, which this service's trigger would repeat. Only that service's ledger has it. A copy that remembered its database could not help after its own restart, which is the case that waits.

## The app's own writers

A server that opens on a backup has, byte for byte, what one has that crashed just as the backup ended. Only the ledger can tell them apart, and the app may commit before any connector has asked it.
So a guard in the database would have to stop all writers after every crash, until a connector has reached its ledger. An app whose ledger is down could then do nothing, and the outbox exists so that it can.

Ferry also has no hold on the app's own tables. `default_transaction_read_only` binds no session that is open, and any may turn it off. Refusing inserts into `ferry.calls` during a known replay would gain nothing, since those rows wait there and can be cancelled.
Only whoever restores the database knows in time, so it stays their step.

# Books that differ from the ledger

Four known issues were left [after the replay](limits-of-a-replay.md), and none had had a built attempt. Each had been argued alone, and each remedy had lost because it would stop a database that was otherwise at work.
They have one cause: the connector began new work while it knew that the books lacked something. The invariant is now:

**No call is reserved, made or accepted while the books lack a row or a result that the ledger has. No outcome is written before an earlier one of its pair whose row code may still make.**

## Holding new work

The hold for drawn keys became one for every lost call and every misbooking, and it now covers rows and completions as well as votes. `ferry.discrepancy` is the one question that all three ask.

| Earlier objection | Answer |
|---|---|
| One `ferry call` as the service would stop a database that was never restored. | A check bars the calls that are on their way. So a call that was neither open at the check nor had ended by then is no lost one, and holds nothing. One that was made while no copy ran still does. The manual of 0.7.0 forbids it too, and no mark in the database [tells a restore from a crash](#the-apps-own-writers). |
| The app's own rows need not wait, since their money is spent already. | That was wrong. It is spent in the restored books, which still had what the lost call took. Such a row was a second payment. |
| A result with a time in it would stop every replay at every call. | The replay goes on to its end. Only new work waits, for one `DELETE`. |
| A row that an undecided call's `reserve` had made could never come again. | See the next section. |

A row counts as booked only once it has its index. The first form took any row with the key, so one with other content opened the gate until its refusal came.
A completion that the app has made again with another result proves a restore, where it used to pass for the lost one. New work could otherwise come before its misbooking.
A row whose key is withdrawn makes no call, so it passes. Under rules 7 its trigger then makes the lost row again, which ended that known issue too.

The three storms of restores passed, each once, with 22 restores and 19,273 calls. So did one whose `reserve` pays under the app's keys, with 8 restores and every outcome in turn.

The cost is availability. A failover that loses one executed row of the app's own transactions stops the database's new work until the operator has entered that row or deleted its stray. Strays and misbookings that 0.7.0 had recorded hold nothing, apart from those with drawn keys.
Two of the testers' scripts need [that step](../experiments/fault-scripts/README.md) now. In one of them the books had kept 40 cents that the ledger had paid out, and new calls went on.

## Finding the `reserve` that made a row

A drawn key names its maker by a hash. A key of the app's does not.

| Option | Judgement |
|---|---|
| Leave it to the operator | Entering the row makes `reserve` fail on its key. Deleting the stray gives up the order. |
| Reserve everything, and hold only the votes | The reservations would be made on the wrong books, and cast once those were right. |
| Keep a `reserve` if it has made a lost key | A key from a counter comes again for another call, which would then be accepted. |
| **Run `reserve` for the waiting calls, undo it, and compare each row that it made with the ledger's call** | Chosen, and the only one built. |

It runs only while such a key is lost, for a second at most on each try. At first a call that made the same row was taken for the one that first had, and got its vote. That was a wrong guess: a tester, a model, had a peer send an order again, whose fee had the same key, and the calls before it spent what another lost row had paid.
Such calls are now reserved, so that the row is made, but no vote is cast until nothing is missing. `TestNoCallIsAcceptedForMakingOneLostRowWhileAnotherIsMissing` shows it. If two makers of one pair come in different runs, the first stalls, and its pair may need the operator.

## Outcomes in turn

Holding a pair at a missing row had lost because the wait might be for good. The database now waits for that row in any case, and the operator's one word ends both waits.
The later outcomes cannot wait in the inbox, since the replay would then never reach the code that makes the row. They wait in `ferry.deferred`, and go back in order.

No code can make a row whose key is the random default, so no outcome waits for one. That keeps the ledger's order in the commonest replay, after a failover that has lost a few of the app's own transactions.
The cost in the other cases is that a deferred outcome's trigger runs out of the ledger's order. A later event that needs its money then stops the replay until the lost row is entered.
A tester, a model, showed that for a row that had been rolled back, which otherwise holds nothing up. It stays. Nothing tells such a row from one that an undecided call's `reserve` will make again, and the other choice writes outcomes out of turn. `TestALostRowThatWasRolledBackHoldsUpNoReplay` shows it.

## What no connector can mend

**The books themselves.** [Two histories](limits-of-a-replay.md#books-that-differ-from-what-the-caller-was-told) have the same backup, payload and result, and need different rows. So only the app or its operator can write them. What is left is a wait, and no caller gets an answer from those books.

### The app's own writers

Take a database whose ledger is out of reach, and a teller's `UPDATE`. In one history the server crashed at some moment. In the other it was copied at that moment, ran on and served a call, and the copy was then put back.
The server reads the same bytes in both, so it does the same in both. If it takes the write, the second history spends the money twice. If it refuses, every crash stops the app until its ledger is back, and the outbox exists so that it need not.
A machine that is put back with its memory does not even restart. To be safe there, each of the app's transactions would have to ask the ledger.

The attempt in `experiments/guarded-books/` refuses such writes by a trigger on each table of the served schema.

| Test | Result |
|---|---|
| A teller after a restore | Refused, as it should be. |
| A mark that tells a base backup from a crash | None. Both had the same system identifier, timeline 1 and empty unlogged tables. A promotion changes the timeline, but so does a synchronous one that loses nothing. |
| A teller after a plain crash, with the ledger down | Refused, until the ledger is back. |
| Books in another schema | Not guarded, and the money is spent twice. A service that only calls names no schema at all. |
| A connector that may only read and write the books | It cannot start, for want of the right to make triggers. |

So it breaks set-ups that are right, and still misses some restores. It was not kept.
What the database can know is used where Ferry has a hold: no row or completion leaves before the check, in a replay, or while the books differ. The known issue is left for money that leaves by other means.

## The tests that changed

A second reader, a model that wrote none of this, judged each change to an existing test.

| Test | Verdict |
|---|---|
| `TestAReplaySetsARunOfStraysAsideAtOnce` | Eased. Its strays got random keys, which left the app's keys untested. `TestAReplaySetsARunOfStraysWithTheAppsKeysAsideAtOnce` has the old workload again. |
| `TestANewCallCannotSpendWhatACallThatNoCodeMakesAgainHasTaken` | It gained the app's keys, but no longer asked for exactly one problem. That check is back. |
| `TestANewCallCannotSpendWhatACallUnderTheAppsKeyHasTaken` | Rightly replaced by that test's new cases. It showed a bug that is gone. |
| `TestARowThatReserveMakesAgainHasItsOutcomeInTurn`, `TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaidUnderRules7` | Stricter. They were expected to fail, and now assert what is right. |
| `TestARowThatIsMadeAgainAfterTheOperatorPassedOverItsCodeWaitsForTheOperator` | Rightly replaced by two. One asks for the outcomes in turn, and the other keeps every old check, for a stray that is already passed. |
| `TestLostRowsThatTheAppEntersAreAProblemOnlyOutOfOrder` | Rightly moved to random keys. With the app's keys the outcomes now wait, and `TestOutcomesWaitForAnEarlierLostRowUntilItIsEnteredOrGivenUp` asks for their order. |
| `TestAFailoverThatLosesTransactionsRepeatsNoCallAndHidesNone` | Stricter. The new row must wait for the operator, and the end is the same. |
| `TestAReserveThatRunsAgainBooksWhatItsCallerWasTold` | As strict. Only its known issue has another title. |
| The storm, and the tests of setbacks and webhooks | As strict. They pause through another package. |

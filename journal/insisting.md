# Handlers that insist on a call

A `Callback`, `Rollback`, `Commit`, `Abort` or `Abandon` holds up other calls until it succeeds. One that returned the error of `ctx.Send` therefore made its pair wait for a third ledger, or two ledgers for each other.

| Option | Why not |
|---|---|
| Never give those handlers the error | A contract that follows the manual records it and goes another way, as the trade example does. |
| Apply later outcomes first | That breaks their order. |
| Send a suspended peer the call with a past deadline | A suspension of a second would lose it, and a peer that is not trusted could answer *executed*. |
| **Give the error, and if the handler then fails, run it again and save its calls** | Chosen. |

A saved call must not defeat what refused it, and each of those needed its own answer.

- **A suspension or a freeze.** The call is withheld on the waitlist, and nothing is sealed.
- **A long window.** There is no answer: a long call takes its place as it is saved, even if it is withheld, and is refused if there is none. See below.
- **The list's quota.** The pair whose handler passed it takes no new call until the list is within it again. So the list grows only by what open calls send, or by a contract's own endless chain.
- **A settlement.** Calls are now saved after its draft. They were never sent, so the draft leaves them out and the ledger rolls them back, a block's worth at a time. Otherwise no draft would stay whole under load.

## What it costs

The handler runs twice. The call's timeout runs while it waits, so it may expire, where the handler once waited and made it later. Ordinary calls on a withheld call's own pair wait behind it.

## What failed: saving a long call without its place

At first such a call was withheld, and took its place as it left. A tester, a model, broke that in [three ways](bugs/calls-without-long-places-block-others.md), and it was undone.

- A call has its index once it is saved, so the pair's ordinary calls waited behind it for a pending call to end, which may take seven days. To let an expired call go without a place would only shorten that to its timeout.
- Each route gave out places by itself, so deals held one place and waited for another. To release a deal's legs together makes each pair's list wait for other routes.
- The calls that waited counted against apps' share of the route's long window.

A fix needs a call that has no index until it has its place, but `ctx.Send` returns the index and a deal's manifest holds it.

## Rules 8: a call that cannot wait is saved and rolled back

Three states still refused both runs: a ledger that had left, one that had never answered a long call, and a full long window. The last let two ledgers' handlers wait for each other for ever.

| Option | Why not |
|---|---|
| Store the request with no index, and retry it like a timer | `ctx.Send` would return index 0, which a contract may book by. A request that ran out would have an outcome with no index, which proofs, connectors and every app's stream would have to learn. It was not built. |
| Reserve a long place with each call, for its last handler | A handler may make any number of calls to any ledger, so some must still fail. |
| Let the run overdraw the window | The destination would then refuse calls that had their places, and one callee could take the other's half. |
| Roll the call back as soon as the window is full | A busy ledger's windows are often full for a moment, and its handlers' deals, which now wait their turn, would fail. |
| **Save it with its index, and have it end without a place** | Chosen. |

- **A long window that stands still.** The call is sent with a deadline that has passed on any clock. Its destination expires it and keeps nothing, so it needs no place, the indices have no gap, and a deal ends by its usual rules. No peer needs new rules for that.
- **A ledger that is gone.** The call is withheld and recalled, as those that a settlement finds are. The old fear was a `Rollback` that sends it again for ever, so the handlers of a pair with a gone peer get the error as before, as do those of [a deal that was given up](bugs/retried-deals-spin.md). They hold up only that pair.
- **A ledger that has never answered.** Every release that can be a peer now reads long calls and deals, so the call is simply sent.

**What it costs.** A call that used to wait for a place, for days if need be, is lost once its window has stood still for 10 s, and its `Rollback` hears `expired`. That includes a window whose ledger is down for that long.
While a window moves, however slowly, the handler still waits its turn. Each tally of long calls has one more number.
At first a mempool's rehearsal, which has no time, wrote a negative one there and then panicked on reading it. No test of the broker rehearsed two endings, and the simulation of deals found it in five seeds. `TestL1EndingsThatFreeLongPlacesCanBeRehearsed` shows it.

## What is left

A ledger that is retiring or has retired still refuses both runs. It may come back with its counters, so no index can be given up without its word. To send it the call would keep it from ever draining. To withhold the call would leave a saved call that never ends.
A settlement makes such a ledger gone, which ends the wait. The error of a ledger's own full disk stands too.

An `Execute` whose callee's list stands still is still [rolled back as busy](bugs/calls-that-call-back-deadlock-after-outage.md). It holds up no outcome, and to save its calls without bound is what the quota is there to prevent.

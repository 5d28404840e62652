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

## What is left

A ledger that has left will never take the call, and to roll it back at once would make a `Rollback` that sends it again spin for ever. One that is retiring could never finish. A long call to a ledger that has never answered
would block its own pair for good if that ledger is under rules 4, and no waiver could end that. Those errors stand, as does that of a ledger's own full disk.

One account of room was weighed for rules 7, and not built. It would reserve a long place with each call for its last handler, but a handler may make any number of calls to any ledger, so some must still fail for good.
They would be saved and rolled back at once, which needs no place but loses a call that now only waits. A deal's legs would each have to be ended so. That changes the rules for deals, and needs a model and an independent check first.

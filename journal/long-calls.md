# Calls that take hours

With 5% of containers waiting for an inspector, a trial by a model saw 642 of 2,850 routine ones expire behind them. Final results in index order and no blocking cannot both hold, so a call's
caller may now give up the first. [The model](../spec/long.pml) came before the code. Only the chosen designs were built.

## How the end travels

| Option | Why not |
|---|---|
| Keep the call open, and let the pair's counters have gaps | Every window, run of records and inbox counts on there being none. |
| The end is a second call, on a reverse pair | The reverse pair needs a flag that every name of a pair would carry, in the API too. The caller would have two records of one call. |
| **A second receipt, and a late twin of the pair at the source** | Chosen. |

The twin is a pair's record with one more byte in its id. It has an inbox, so turns, holds, retries, limits on slow handlers and orders to skip all came free. The outcome is the usual event with the
call's own index, so waits, streams, listings and proofs needed no change. A pending call's stage stays *saved* for the same reason: clients of the last release wait through only the stages that they know.

The source notes that a call is pending when the receipt arrives. If it did so at the receipt's turn, an ending could come first and be lost, which is one of the model's mutants.

A false ending or deferral freezes nobody. To vet one would mean reading records that the same delivery makes, and a peer that lies could choose any verdict anyway.

## A cancel or a deadline

`Execute`'s writes have been kept, so only the contract can roll the call back. Retrying a failed `Abandon` would need holds and waivers on the destination. Going on without it would refund the caller and keep the
reservation. So a failure leaves the call pending, which is always safe, and lets a contract decline a cancel.

## Workers

The ledger could accept every long call for a worker, with no vote. But any caller could then send a worker calls that it does not expect, and routine ones would take two steps. So deferring is a vote.

## Time

The state has no scans. A heap of appointments would cost twenty reads and writes for each of a million. So the heap holds seconds, each with a list, and an appointment is removed when its call ends.
Each service has its own, or one with a million timers would hold up the others' for 200 blocks. The state says when the first is due, and each node sets an alarm, so a quiet ledger makes no blocks meanwhile.

## What it costs

In `BenchmarkBesidePending`, a thousand ordinary calls took 13.0 ms with none pending and 13.5 ms beside a million, once, on a busy machine. That state is in memory, so it says nothing of the store's caches.
A call that was deferred leaves about five bytes for good, in a page of its pair, so that it can be looked up by index. At first it left a record of its own. If that was over two minutes after its key's date, its key stays too (R7).

## What went wrong

- The simulation's first run with long calls found that they were counted out of their window and never in.
- Its seed 191 then stopped a ledger. When a route was over its intake rate, an ending was put in the outbox of the wrong end of its pair.
- A lone vote that deferred was encoded in a form that did not decode, and would have spoiled its batch. The Go worker sends ballots, so the first tests missed it.
- A pending call set its pair's `rollback` counter. Teaching the checker showed that.
- A tester, a model, left a gateway of the fourth release on a ledger under rules 5. It listed both verdicts as rollbacks. They now have a mark at which its decoder fails, as that of its `verify` does.

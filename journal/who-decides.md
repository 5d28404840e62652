# Who decides a call's outcome

## The problem

A call has a deadline, and two ledgers with two clocks. If both may act on the deadline, one day the source refunds
while the destination releases the cargo. This has shipped: BitXHub's hub refunds on its own clock
and undoes the destination afterwards, which cannot be done once a container has left the gate.

## Options

| Option | Result |
|---|---|
| The source times out by itself | A Spin model of one pair, made before the code, splits an outcome in 6 steps. The seeded simulation keeps this as a mutant that it must catch. |
| A hub ledger decides | The same race, moved to the hub, and every member must trust the hub. |
| The source proves that the destination has *not* received the call by its deadline, as IBC does | Safe, but needs proofs of absence, so a Merkle tree over all state. It needs the destination to be reachable just as a receipt does, so it frees escrow no sooner. In IBC one such timeout also closes an ordered channel. |
| **The destination decides everything, expiry included** | The model has 152,588 states and no violation. Expiry is an ordinary receipt, so there is one path, and the pair goes on. |

## The choice and its price

The destination decides. Escrow stays locked for as long as it is unreachable. No safe protocol does better: a source
that hears nothing cannot tell "never arrived" from "executed, and the receipt is on its way".

## What followed in the broker

- Both ends turned out to be one machine: messages enter an inbox in index order, and a step takes the head. One
  `pair` type, one ready queue and one held queue serve calls and receipts alike.
- A cancel cannot be a command. It goes through the pair's own outbox, because a route that is over its intake rate
  would otherwise seal the cancel before its call, and the destination would freeze an honest source.
- A contract that lacks a handler and a *program* that lacks a contract look alike, and must not be treated alike. The
  first draft of the plan would have skipped the refund in both cases. A missing contract now holds the pair.
- A contract can `recover()` a panic of the store and go on to give a verdict from a read that failed. The handler's
  context notes that it is inside the broker, and stops the ledger whatever the contract does.
- Comparing a delivery only with the cursor's link finds a ledger restored from a backup only when it has made as many
  segments again. The destination now keeps every link, at 32 bytes a segment, so the first new segment is evidence.

# Two builds, one block

Two validators of a Cosmos SDK chain computed different app hashes in two ways, each shown by running one block under two builds.
The choices below were weighed by argument, and only the chosen ones were built.

## A file and line in an error

The SDK's errors print ` [file:line]` under `%v` and `%w`, and a stack under `%+v`. The text goes into a receipt.

| Option | Why not |
|---|---|
| Keep only the SDK's codespace and code | Callers lose the reason, and `%v` leaves no error to ask. |
| Clean the text in the module | Ferry's own engines have the same hole, and a panic's value would need a second path. |
| Cut places out of the text in the broker | Chosen. It comes before the cut at 256 bytes, or a long path would decide what is left. |

It applies from rules 3, because old and new nodes share a ledger under rules 2. A chain changes Ferry's version at one height, so the
module asks for it at once.

## Whether a node has an upgrade

The ante handler refused an upgrade that the build lacked, also in a decided block. Dropping the check would let the ledger's admin halt the chain.

| Option | Why not |
|---|---|
| The chain's authority lists the allowed versions | Each new contract would need a governance vote. |
| Check only the rules in a decided block | It still forks two versions of Ferry. |
| Check in the mempool and in the vote | Chosen, as on Ferry's own engine. The SDK's default vote runs no ante handler, so the app needs one more line. |

Reading the broker for the same kind found the verifiers. A new peer's root was taken by a build that had its kind, and refused by one that
had not; so was a peer's rotation to another kind. The first is now voted on, and the second is a contradiction from rules 3. The broker's
sentences remain in a chain's state: apps read them from the block's record, and a chain's node keeps nothing else for good.

## A dropped module

A build without a contract cannot tell whether the chain dropped it or this node missed it. Stopping halts the chain in the first case.
So a contract that is in force and wholly absent counts as dropped, as any module's absence would be the chain's own business. A planned
contract, or another version of a present one, still stops the node. The stand-in fails callbacks and does not skip them, since they hold escrow.

## Deliveries that a chain cannot take

Refusing a raise of `delivery_bytes` was not enough: a source's admin raises what it sends without the chain's, and terms never fall.
A segment is at most 512 KiB, so only the joining of a backlog ever passed 720 KiB. Backlogs now come in pieces of 512 KiB, not 1 MiB.
The cost, twice the proofs in a backlog, was not measured.

## An adapter that gets nothing in

The first try called an adapter stuck when the same transaction still waited 3 s later. It never fired in its test: the mempool lets a
queue lapse after some blocks, and the client's next copy is another object. It now counts refusals with no success between them.

# A Cosmos SDK chain as a ledger

## Proofs that outlive pruning

A source must prove old segments for as long as a partition lasts, and a node keeps perhaps a hundred states. An adapter may hold
nothing that it cannot rebuild. The options were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Prove each block's commitment at its own height | Gone once that state is pruned. |
| One key for each block, proven from recent state | After all validators change, the peer can check only the header that ended the old set, and that header's state is pruned. A backlog in pieces needs proofs of several blocks under it. |
| A log of blocks under one key | Chosen. One header and one ICS-23 proof cover every earlier block, so the module need keep only one of each for a rotation. |

## Validators

A rotation for each change of power would end a delivery in every block. Leaving the module out of it, with a light client at the peer,
would need a second kind of transaction and a second copy of the trust root's rules. So the verifier checks as a light client does, and
the module makes an ordinary rotation before that check could fail. Any commit has over 2/3 of the present power, so after a drift of d it
has over 2/3 - d of the root's. The check needs 1/3, and a quarter leaves a margin. A test tries every quorum of small sets.

Two things followed. A recent header attests old blocks under a new root too, so an old rotation could have undone a root set by hand;
a root now names the last block that it does not attest. And a rotation used to retire the encryption key. An announcement carries eight
rotations at most, so two chains that each rotated nine times apart could never have read each other again. The key now stays.

## All work at the end of the block

Running the broker inside each message would have let a submitter's gas stop a handler half way. Messages only queue, and the ante handler
does the admission, because that is the one place where the SDK takes no fee for a failure. The cost is that a module's call is not saved
when `Send` returns, so escrow belongs in the `Send` handler.

## What the SDK did that was not expected

- **An empty store fails every query on the chain,** to any module, with "version does not exist". The example chain never showed it, since it
  joins at genesis. Following the manual with a stock app, which adds the module first and joins later, did.
- **A query can miss a key that the next block is deleting.** IAVL's fast index drops the key before the latest version moves. This was
  read in its source, and not seen to happen. The module answers from what the block deleted.
- **Four adapters replaced the encryption key six times in five seconds.** Each late proposal landed after its maker had deleted the secret.
  A proposal now names the key that it replaces.
- **The gRPC server formats every request for a debug line,** even with that level off: 1.07 s of a 10 s profile. Transactions go by RPC.

## Speed

Two chains of one validator, 1 s blocks, one ordered pair, each transfer three real bank sends. Profiles are 10 s of the source's
consensus goroutine, on eight cores of a shared EPYC machine, one run each.

| Layout | Offered a second | Completed | Goroutine busy | Of that, hashing and committing the tree |
|---|---|---|---|---|
| One leaf for each of the broker's keys | 7,000 | 3,354 | 8.2 s | 3.7 s |
| Pages of 64 keys, no fast index, a smaller cache | 2,000 | all | 2.8 s | under 0.4 s |

A transfer had made three leaves and deleted two. It now makes one, for its key. What remains is mostly the bank's own sends and their events.

The aim was 7,000 a second, and was missed: 5,000 holds, and seven runs that offered 7,000 completed 4,760 to 5,863. No run had the cores
to itself. With 7,500 offered, the goroutine used 7.2 s of 10: 2.3 s in the bank's sends, about 1 s in passing their events through the SDK and
CometBFT, and 1.8 s in the broker's store and the tree. Not tried: pages for calls' keys, which are the one leaf left, and netting a block's
moves of escrow. The second would no longer be one bank send for each step.

## Stopping a node inside a process

A test that stops and starts a validator failed 5 times in 16. A dial that finished after the stop left its connection open, and the peer took
the next run for a duplicate. With that fixed, 4 runs in 32 panicked, because a peer's routine woke and read the closed block store. With both
fixed, 64 of 64 passed.

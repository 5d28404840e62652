# New validators without the old ones

## The problem

A ledger of four that lost two validators with their keys was gone, though two whole nodes and the admin key were left. `rotate` and `node add --replace` both need a block, and ended in a timeout.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| The admin's key may attest a rotation, and peers follow it | One key would then speak for the ledger to every peer. Peers of the last release could not check it either. |
| The generation names the new set, and its first block rotates | Consensus would run under a set that the state does not have yet. Every place that asks who the validators are would need a second answer. |
| **The command makes one more block, and that is the generation's base** | Chosen. The block does what an admin's rotation does, so the state, the routes, the encryption key and the proofs need nothing new. It follows from the last block and the order alone, so machines agree on it unasked. |

The one odd thing is who attests that block: the validators that it seats. That is also why no peer follows. To a peer it is a rotation with a bad attestation, and the remedy is the one for stolen keys, `peer trust` and `reseal`.
The block before it may be decided and not attested, and may have reached a peer all the same. So it is kept, and the new set attests that too.

Catching up accepts a later set's attestation only up to the generation's base. Those blocks are proved by their hashes or by the catalog anyway.

The order does not name a block, since the admin's machine has no data. It names the set that it replaces, and is void once that has left office.

## What went wrong

- **The readers went back to the lost set.** A node named the validators as of its last attested block, and a quorum of a set may name its successor. So two survivors, which were the whole new set, told every reader that the old set was in office. A node whose last block is a reseating now names the new one.
- **A cold start cannot guard this recovery.** The new set takes no attestation of the old one as proof of a later block, and the extra block moves every route's head on by one. So `restore --order` itself insists that every member answers.

- **`ferry verify` followed rotations from the first set only,** and so refused every later proof. It now also starts from each set that the network file marks as reseated. At first it started from any later set, and so passed a proof that was stripped of its rotations.

- **A new machine could not join afterwards.** Its fetched file has the first validators, and it follows rotations from there. `member fetch` now takes the present set from the operator.

- **A second loss could not be restored, about once in ten runs.** The block before the order has its attestation in no later copy, so a timer wrote that to the archive. Nodes that got the attestation by catching up never set the timer. It now goes with the copy of the generation's first block, which no validator signs without.

## What remains

A proof of an outcome in the unattested block before the order does not verify if the ledger had rotated earlier. No test asks for such a proof.

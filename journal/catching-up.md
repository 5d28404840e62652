# Copying from peers, with no snapshot made in advance

## The problem

At `99ee7c5` an empty validator replayed every block, at about 16 a second, and needed every old contract. The CometBFT engine now keeps only a few heights, so replay is not possible at all.

## Whom to believe

Retired validator keys can attest a false history, so an attestation is not enough for a node that has been away. The options:

| Option | Why not, or why |
|---|---|
| Periodic snapshots whose chunk root the validators sign | Every node hashes its whole state again and again, for an event that is rare. The joining node must still ask the pinned nodes which keys are current. Not built. |
| A set hash over the state | Paid on every write by every validator, and it checks only the whole, so one bad chunk cannot be laid to a peer. Not built. |
| Pinned nodes agree on each chunk when asked | Chosen. It costs nothing until a node asks. One peer sends a chunk, and *f* others scan and hash the same range. |

The store could already read any height of its open generation, so peers can pin the same past height without stopping. A height in the future would never come on a ledger that is waiting for this very node.

Blocks from the log need only their attestation while all peers report the node's own trust root. Asking *f* + 1 peers for those too would be simpler. But with one validator dead and one a block behind, only one peer may have the block.

## State first, history later

History grows without bound and voting needs none of it. So the history is kept in runs with a gap, which is filled while the node votes.

`BenchmarkEmptyNode` with 10 million calls, on loopback, on a 32-core AMD EPYC VM that other work kept at a load of about 12, one run: 3.5 s for the state and 4.3 s for 1 GB of history. Fetching, confirming and writing a chunk are not overlapped. That keeps each peer under one core.

## What went wrong

- **The old digest could not be checked against the log.** It covered deletions of keys that never existed, and the log leaves those out when the draft happens to know. The new digest leaves them out always, by asking the parent state. Blocks of rules version 1 therefore rest on one peer's word for the few that a node lacks at the upgrade.
- **A restart lost the state that a peer needed.** A checkpoint leaves out keys that later blocks rewrote, so after a restart only the newest state was whole. If that block was not attested, nobody could be brought up. A shared store now leaves out only what attested blocks rewrote, and records that height. A test of the two-peer case found it.
- **A node waited for an attestation that its peers had archived.** The engine considered copying only once its own last block was attested. Found by reading, and reproduced by `TestValidatorReturnsAfterItsPeersHaveForgottenItsUnattestedBlock`.

## Three machines at once

The audit cut power every 12 s, and a copy of 374 MB that took over 11 s never ended. The source's read, the witness's read and the local write ran in
turn. They now overlap. `BenchmarkEmptyNode` at 4,000,000 keys, alternated on a machine at a load of over 100, took 2.99 and 3.41 s before, and 2.47 and 1.95 s after.

A copy then started again after a restart. [It now goes on](bugs/copy-of-the-state-begins-again.md), for twice the disk.

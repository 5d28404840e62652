# Finding out that the ledger has gone on

## The problem

The watermark guards against old data only while it is itself new. With two of four machines put back to snapshots, three nodes answered from block 8
beside a peer at block 51. With every disk lost, a ledger made a second block 1 beside its archive, and saved a paid invoice again. Nodes believed a
peer's height only if over a third claimed it, because a claim is free.

## What counts as proof

An attestation is not free, so one is enough, and its bearer need not be trusted. `hindsight.Tip.Check` is the one test for every source and for both engines.

| Question | Answer | Why |
|---|---|---|
| Under which keys? | Those that follow the node's last block. The proof lapses when they hand over. | Retired keys can sign any height. They can hold up only a node that truly is behind, and only until it passes their rotation. |
| Could a peer's ack of an unknown segment do? | No. | The peer's validators sign that, so a lying ledger could stop another. |
| How does a peer come to have one? | Each node keeps the last attestation that it admitted from each peer, for each of eight roots, in a file that it writes every 5 s. | Keeping it in state would add a write to every route's block, and need new rules. |
| Who brings it? | The starting node asks. | A relay can bring it only to a node that serves, which is too late. |
| Whom does it ask? | Its share of each peer's nodes. It shows what it finds to its own peers. | To ask all would be four times the handshakes: 57,000 at the founding of 60 ledgers. |
| How long does it wait? | 3 s, or not at all if over a third of its validators are signing. Silent sources are asked again for eight minutes. | An unreachable peer must not keep a ledger down. |

A quorum's word also waits 1.5 s after a start, unless every validator has reported. Three old nodes otherwise find each other before the fourth has dialled.

## Data from before a rotation

Such data can check only what its own validators signed. The audit lost every disk of a ledger after nine rotations, and again after one that came before
the upgrade. Its peer had no attestation by the first validators either time, and an executed call became `WITHDRAWN`.

Each node now leaves the last block of each earlier set, its *handovers*, with its share of each peer's nodes and on its own disk. A starting node asks for the
first handover from its next block on, of its own ledger's nodes too. The test of a proof is unchanged, so retired keys gain nothing. These were weighed and not built:

| Option | Why not |
|---|---|
| Keep more roots for each peer | A peer that joined or upgraded later never saw them. |
| Delete retired keys | Key directories may be read-only, and a backup brings the keys back. |
| Believe any signature by a key that the node holds | A backup lacks the later keys, and a stolen key that no rotation named would stop the node for good. |
| Believe the later sets in the network file | A file as old as the backup lacks them. |

## Limits

- A node that passes a rotation while it holds a proof asks again, and may answer until the reply comes.
- A proof is kept in memory. A node that restarts must be shown it again.
- A second history that has already passed the proof's height is left to R15. To stop on any other block at a height would let whoever kept a fork's
  attestation stop the true ledger after a thaw.
- A peer that took segments of a false history as sound shows them as later blocks. Its `sightings.json` and `handovers` may be deleted while its node is stopped.

## Restoring

`ferry restore` copies a directory. The other design had nodes copy from one running survivor over the network, with no files to carry between machines. But it
needs that survivor's keys and a machine to run it on, and what survives is often a disk or a backup. The command uses the same search, and the local watermarks.

## Two smaller cases

- **Spares.** A copy needed over a third of the pinned nodes, which six absent spares put out of reach. A third of the validators is the fault model, but an empty
  node knows the set only from its network file, which may be old. So it takes the lesser of a third of the nodes and a whole quorum of that set, at least three.
  That is too few only if the set has grown to ten or more unknown to the file, and three of them lie together.
- **Blocks of the first release** have no statement of their writes. They are now confirmed by other holders. That release stored a block only once it was attested,
  so one node alone may have the last. Refusing that block would stop an ordinary upgrade, so it is still taken, with a warning.

## What went wrong

- A proof first had to be newer than the node's last block, to rule out an earlier ledger with the same keys. Once a second history has one block, every true
  block is older than that. The test of a source that answers late found it. The genesis time is the bound now.
- Evidence of a fork is admitted like any delivery, and was first kept as a sighting. It could have refused the forked ledger's true data.
- The audit's amnesiac could no longer fork, since its peers told it that its data was old. It now runs those steps with no link to them.

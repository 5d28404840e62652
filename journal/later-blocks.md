# Finding out that the ledger has gone on

Whom a node asks and waits for, and where handovers are left, have since [changed](cold-starts.md). The test of a proof has not.

## The problem

The watermark guards against old data only while it is itself new. With two of four machines put back to snapshots, three nodes answered from block 8
beside a peer at block 51. With every disk lost, a ledger made a second block 1 beside its archive, and saved a paid invoice again. Nodes believed a
peer's height only if over a third claimed it, because a claim is free.

The first search asked once, for 3 s, and took silence, an error and an empty book all for "no later block". Testers got past it in eight ways. There is
now one search, `hindsight.Search`, for both engines and `restore`. Each source ends as a proof, an answer or an unknown.

## What counts as proof

An attestation is not free, so one is enough, and its bearer need not be trusted.

| Question | Answer | Why |
|---|---|---|
| Under which keys? | Those that follow the node's last block. The proof lapses when they hand over. | Retired keys can sign any height. They can hold up only a node that truly is behind, and only until it passes their rotation. |
| Could a peer's word that it took an unknown segment do? | It makes that peer an unknown, and no more. | A lying ledger could otherwise stop another that has sound peers. |
| How does a peer come to have one? | Each node keeps the last attestation that it admitted from each peer, for each of eight roots. It writes them at once, at most once a second, and borrows from its siblings those that it missed. | Keeping it in state would add a write to every route's block, and leave ledgers under older rules without. |
| Who brings it? | The starting node asks every node of every ledger, its own too, and the archive. It asks again whenever it has got further. | A relay can bring it only to a node that serves, which is too late. |
| How long is it kept? | In `later-blocks`, beside the watermark. It is checked anew at each start. | The witness may be gone by then. |

## How long a node waits

A peer has answered once over two thirds of its validators' worth of nodes say, from their state, that they have taken nothing which this data lacks.
With fewer at work it could take no call either. Nodes answer while they are searching themselves, so a cold start of the whole network ends.

| The node | Waits for |
|---|---|
| sees over a third of its validators signing | nobody: one of them has been through this |
| has a *trace* equal to its watermark | every source for 3 s |
| has a trace past its watermark | the traced block, and any one peer; every peer that it has met while it is more than a block short |
| has no trace | any one peer, if its data has met one |
| has no data, an hour or more after the genesis time | any one peer |

The trace is the watermark's height, kept in the machine's memory (`/dev/shm`). Without it, a ledger of a two-ledger network could not restart after a crash
while its peer was down, though it saves calls and answers reads then. An inode's number or change time would not do, since a file system's rollback keeps them.
A trace is named for the last `ferry vouch`, which begins another history. Data from before that vouch may be the true one if it goes past what was vouched for, and then waits only for its peers. A trace that
has not moved for a week is removed.

A quorum's word also waits 1.5 s after a start, unless every validator has reported. Silent sources are asked for as long as the node runs.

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

## Two histories

Once a false history has outgrown the true one, its blocks are later blocks too. The archive can show its own block at the data's height. If that is another
block, and newer, the data is the first history, and that source is passed over. The node records when it learned so, since its own tip is soon the newer.
A peer keeps only a last attestation, which does not tell the two apart. There the operator runs `ferry vouch`, which disowns every block made so far.
It ends the wait for peers only at the next start, by a ticket in the machine's memory, within an hour, with the watermark as it was, and never for data that has gone back since.

## What remains, and why

Each case needs a third of the disks to go back with their watermarks, on machines that have no trace of the lost blocks, and then one of these.

- **Every witness is silent, another peer answers, and the machines have booted since.** The node's disk, memory and messages are then just those of a sound
  ledger that restarts beside one dead peer, which must go on (P5). No rule can act differently in the two.
- **There is no witness:** the lost blocks sent nothing that arrived, and were not archived. Nothing in the world differs from a ledger that stopped earlier.
  An archive that is down is in this case too, since an outage must not stop blocks.
- **The data is from before its first contact with any peer,** or is empty within an hour of the genesis time, the machines have booted, and no peer answers.
  That is a founder that starts first.
- **The keys signed on another machine,** and the old one starts again without having booted, while no witness answers. Its trace is as true as its disk. To
  distrust it would give up the restart above.
- **The peer lost its last second of sightings on all its nodes,** the data is from within that second, and another peer answers. The first peer still says what it took,
  but to obey that is to let a liar stop the ledger.

A proof that comes late still stops the ledger, unless the second history has passed its height. That is left to R15. A node that passes a rotation while it
holds a proof asks again, and may answer until the reply comes. A peer on the third release says nothing of its state, so its answer counts as it is.

## Restoring

`ferry restore` copies a directory. The other design had nodes copy from one running survivor over the network, with no files to carry between machines. But it
needs that survivor's keys and a machine to run it on, and what survives is often a disk or a backup. The command uses the same search, and the local watermarks and traces.
It waits for nobody, since the nodes do when they start.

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
- The wait for a peer first had no trace beside it. Three reproductions then failed in their set-up, where a sound ledger restarts beside its dead peer.
- The audit's amnesiac can no longer fork by itself. It runs those steps with no link to its peers, and is vouched for.

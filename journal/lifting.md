# Running two versions of the rules, and lifting the rest

The fourth release ran rules 2, 3 and 4 through 37 named gates. Five of its known issues were faults of the older rules, which could
not be mended without changing old blocks' results. Under rules 3 a retired encryption key could read new calls, and a worker's
second vote could override its first. Nothing made an admin leave those rules.

Now a release runs its own rules and those of the release before. It still reads every record that older rules wrote. What was left to
decide was how a ledger under older rules gets its next block.

| Option | Why not |
|---|---|
| Refuse the data, and name the release that can upgrade it | A backup of the first release would need every release since, in turn. |
| A command that rewrites each node's state while it is stopped | The change would be in no block, so no attestation would cover it, and a node that copies blocks would miss it. |
| Put the target in the hash of the mesh's settings | An empty node whose genesis names old rules would have other settings than its upgraded siblings, and never meet them. The hash also names CometBFT's chain, so the last block's precommits would be void. |
| Mark the block as a lift in its manifest, and let a quorum decide | Three nodes of four would lift in the middle of a rolling restart, with no admin's word, and strand the fourth. |
| **The next block lifts, once every node reports that it is ready** | Chosen. |

`Broker.Begin` lifts whenever it finds older rules, by the path of an ordinary upgrade. `MayRun` warns of that with `ErrMustLift`,
and each engine decides whether to go on:

- A simulated ledger has one node and never runs a stored block again, so it always goes on.
- A Cosmos chain goes on only in a block whose upgrade handler has called `Keeper.Lift`, or that starts from an export. A validator that
  changes its program alone stops with an error, where it would otherwise compute another state.
- A CometBFT node treats the block as one whose contracts it has outgrown: it can copy it, but not run it. That is the whole answer for a node
  that is empty or was put back, since its siblings are ahead and under newer rules. Each node's report says which rules it would lift to.
  Earlier releases say none, and nor does a node that found a lock, a decision or a signature past its stored blocks. Once all say the
  same and none is ahead, the node writes the height to a file, and votes. The file tells its own locks from the earlier release's after a crash.

A lock alone could be finished under the new rules, if no node had run the block. But no node can know that of a sibling whose disk was lost, and
the fourth release can always finish the block, so refusing costs little. That was wrong on both counts: [a lock no longer bars a lift](bugs/locked-block-bars-a-lift.md).

## What went wrong

At first a node beside running siblings of an earlier release only waited. On real processes it copied each block as it was decided, twenty times
a second, and its reason never lasted the two seconds after which a node logs one. It now exits once over a third of the validators are
deciding its own next block without being ready to lift. One such report is not enough, or a liar could end any empty node. Validators that sign and name no lift at all [count at any height](bugs/node-beside-the-fourth-release-advises-a-restore.md).

Then a ledger of four nodes on the fourth release, with blocks of 30 ms, was stopped 28 times at random moments, by signal or by force. It was lifted 21 times,
which includes every time that its nodes stopped 200 ms apart. Seven times it refused, and went on whole when the fourth release was put back. In four of those
a block was decided but not stored, and the nodes, while trying to copy it, gave other reasons, three times with the advice to use `ferry restore`. A node now keeps its reason while it copies.

The pinned stories of rules 4 each begin with a block under rules 2, which plans the upgrade. To keep their digests, the test runs that block under
rules 4 and then takes out the two things that rules 2 would not have written. So every story still crosses from an old state.

Two tests had run under rules 2 unawares, because their genesis named none. One pinned a block time that stands still, and the other unpooled limits.

## What a lift cannot mend

Rules 3 did not record the rotations by which a peer's encryption key was proved. If a ledger leaves those rules while a peer's key is two rotations ahead of
that peer's route, a faulty relay can still bring back the key between them, until another relay brings the newest again. No later rule can tell that state from one
in which stolen keys announced a false path. The manual therefore has the admin wait until `doctor` finds no route behind.

## Lifting to rules that have a fence

Retiring rules 6 made rules 7 the target, and those are the first to fence a ledger with off-site blocks. Two things that `ferry admin upgrade` does were missing from a lift.
A model found both by reading.

- That command refuses a store which cannot keep a fence. A lift would have raised the rules all the same, and the ledger could then have signed nothing, on either release.
  A node now probes its store before it writes its note, and exits if the probe fails.
- An upgrade's own block is fenced. A lift's was not, since the state before it names the older rules.

Three gates of rules 7 look dead and are not, because the block that leaves rules 6 is judged in part by the state before it, and 0.7.0 may run that block too.
They are the block's time, the features that the ledger had named, and a Cosmos chain's check of transactions. The admin's commands keep theirs, since admins install first.
So does all that asks what a peer reads: a peer on 0.7.0 may stay under rules 6 for as long as it likes.

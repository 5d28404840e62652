# The validators' side of the fence

At 56d5d291 nothing on the path that confirms a block checked that its signers were still the ledger. Testers, all models, showed calls that were confirmed and then lost:
by validators that had been replaced, by resumed snapshots, and by an archive that had been emptied. The guards against that asked other members, so a power cut with
one member down needed an operator.

The invariant is now that **a block is attested only if every later recovery will read it.**

[Stops](stops.md) has the recoveries' side.

## Create, read the gate, sign

A validator creates its copy of a block only if the name is free. It then reads its gate, and signs only if that exists, has no stop, has not been left, and has a floor at or
below the block. A recovery writes stops and then reads. So either the validator sees the stop, or the recovery sees the copy.

| Option | Why not |
|---|---|
| The conditional create alone | Pruning frees the name, so a twin can sign an old height. The floor rises before any deletion. |
| A listing in place of the gate | It costs twelve times as much as a read at S3's prices, and does not show which history an entry has. |
| Both requests at once | The gate may be read before the stop, and the copy land after the recovery's reading. |
| Leases, or other members as witnesses | A lease is unsound across a pause. Witnesses hold only hashes, and make a third member's outage ours. |

The one copy that a validator writes over is its own of the same decision. Its result may differ: validators that [ran the wrong program](../docs/on-call/runbook.md#validators-that-disagree) could otherwise never sign that block.

A node opens each gate once, and notes that in `gates.json`. If every start opened it, a bare mount point would pass for a new archive. The store is probed first, and `admin upgrade` asks each node for the
result, since a store that failed only at the upgrade would halt the ledger.

## Answers

A replaced node can sign nothing, but it could still say that a call does not exist. Before it does, it looks for a copy of its next block under its own name, and then at its gate. A spare has no
copies, so it looks under the names of over a third of the seats. Other reads are of final facts, or are dated by their block, and end when the node sees its stop. An idle node looks every 3 s.

## Starts

A fenced ledger's archive has every attested block, so its word replaces the members'. That needs the node's own gate and a copy of one of its last two blocks, since a new place knows nothing of
what was signed elsewhere.

Those two were not enough. A second model showed three losses that 56d5d291 did not have. Snapshots booted beside a replica that lagged as much, with and without a restore, and denied a settled call.
A ledger that had been settled with was restored, started without the survivor, and executed a refunded call. So a gate also notes that its validator has finished a start at that address, and only then
spares a wait. Until that it keeps the address of its original.

Members get 3 s between them and are asked until they answer, because the bucket may have gone back with the disks.

Each row is one run on four cores, with one MinIO. Every process was killed and its memory cleared, and some members stayed down. No run needed a command.

| Members | Validators each | Down | Every other member had carried a call after |
|---|---|---|---|
| 14 | 4 | 2 | 5.2 s |
| 60 | 1 | 5 | 9.7 s |
| 60 | 4 | 5 | 103 s |

The last misses the aim of 30 s. Its 300 processes took 63 s to found that network, so the cores are likely the limit. A cold start also asks every node of every member, and [sharing those questions](power-cut.md) did not help.

A directory is likely to be on the same storage as the disks, so it spares no wait. A running node asks for dismissals in the background, and waits for that only after its process has stood still.
At first it asked only when work came. Validators that had been reseated from a replica of their bucket then confirmed a call before the answer, so it now also asks every 5 s while idle.
A call that comes sooner after they reach a member can still be lost, which is why such a recovery needs the operator's word.

## Moves

A validator that takes another archive, or gives up off-site blocks, writes that in its old gate. Without this, a twin could sign through the old place, a recovery could take it for the present one, and a move
could get past a stop. The first design closed the gate at the start. But a rehearsal's machines may have the real ones' `gates.json`, and would have stopped them. So the gate is closed before the first
signature in the same generation, which a rehearsal never makes, and only once the start is over. Before that rule, merely booting a snapshot without `off_site` halted the real ledger.

The old place gets 3 s, and is then tried in the background. To wait for it would leave no way out of a bucket that is lost.

At that time the archive was still a setting of each machine, which [bound-fence](bound-fence.md) has changed. It was a setting, and not part of the ledger's state. A block that moved it could not be attested while the old place is lost, which is when it matters,
and members withhold the address. The price is that each machine's file must be edited. In return for not trusting those files, a recovery counts the open gates.

## A store for each node

With four stores, a lost one is one faulty validator. Each node treats its own store as its archive: it writes every span there, with its copies, its gate and each checkpoint's chunks, and prunes only there. So it needs only to read the others.

| Option | Why not |
|---|---|
| Write everything to a quorum of stores | It triples the requests of each block, and a gate would need a compare-and-swap across stores. |
| One bucket made of several, with each object in one | The loss of a store would lose spans and chunks. |

A checkpoint replaces earlier ones only once a quorum has signed it, so that over a third are left after a loss. Running nodes do without under a third of the stores. Commands do without none: one that
stopped three stores and read another three could miss a block. The operator leaves a lost store out of the list.

## What cannot be prevented

- A validator that goes on without a bucket that it cannot reach cannot tell an outage from its own replacement, and cannot close its gate.
- If the bucket goes back with the disks, only a member that has seen later blocks can tell.
- Without an archive, a machine that is put back with its memory looks exactly like one whose process has crashed. That start waited for any one member, which may never have seen a block, and now waits for one of its two keepers.
  A keeper may have been away, but a wait for every member would halt each such restart while any is down. Even that would miss a
  snapshot of running processes, which make no start.
- Whoever can write to a store can halt its validators, by deleting gates or by taking their names. That is why any key may sign a stop.

# The fence belongs to the ledger

At d3d813ff the fence held while it was there, but each machine's network file decided whether it was. Testers, all models, lost it twice by following the manual, and nothing said so.
The aim was that no file, kit, reseat or new node can drop the fence or keep a node from signing, and that only an approved change moves it.

## Where the facts are

| Fact | Where | Who changes it |
|---|---|---|
| A ledger off loopback is fenced through a bucket | The state's version of the rules, and the nodes' addresses in its record | Nobody, once it is under rules 8 |
| Which bucket | Each node's `archive.json`, with an edition | The admins, or a recovery |

`offsite.GradeOf` is the one predicate. A ledger that has attested a block through a bucket under rules 8 is **bound**, on loopback too, so that a trial behaves as the real thing.

| Option for the address | Why, or why not |
|---|---|
| In the registry, moved by a change in a block | A ledger that has lost its bucket is stuck at a block that nobody may sign, so it could never take the change. Relays would see the address, and a rehearsal's nodes would go to the real bucket. |
| Its hash in the registry | It hides the address, and has the other two faults. |
| A bit in the genesis | Nodes work the genesis out from their own files, so a stale one would dispute block 1. |
| A move that cannot close its gates is a recovery | It stops every node, needs the operator's word, and asks no admin. |
| A signed order in a file, as for a reseat | Someone must carry it to each machine, and it no longer verifies once an admin's key is replaced. |
| A request to each node under the admins' keys. **Chosen.** | It needs no block. The node counts the admins by its last stored registry, probes the bucket, notes it, and starts afresh. |

None of the others was built. The price of the last is that a move is in no admins' log, and that requests which wait for more admins end with a node's run.

A node that was away takes what over a third of the seats say, if that has a later edition. It asks at its start, whenever it begins to answer again, and every ten minutes, which costs one link to each sibling.
A gate notes the edition for which it was left, so the admins can move back to it, and an old copy of the ledger cannot.

## Files

A recovery must be able to go on from a replica, and its operator says so in the network file. A stale file names another place too. So the note lists the places that the ledger has left, and those are no news, unless a restore finds by the gates that one [has the ledger again](bugs/restore-ignores-a-former-bucket.md).
Any other place counts for a command, and for a node's first start in a later generation. That start gives it an edition above every earlier generation's, since the kit may be old.
An empty node whose file names such a place waits for its siblings' word, or a rehearsal's would open the real bucket.

Under rules 7 the file still decides, since nodes on 0.7.0 read nothing else. But only a change to it counts, and a file that names no archive changes nothing. A node that has moved [cannot go back to 0.7.0](bugs/old-binary-undoes-a-move.md).

## The model

`spec/move.pml` has a move, a store out of reach, and two recoveries with old or new kits. It is apart from `gate.pml`, whose 6.4 million states left no room, and was written after the code. It has no error in 5.6 million states, and seven weakened rules fail. One more shows a limit. After a move that could not close its old gates, a kit from before it restores from the old bucket, which lacks the later blocks. The bucket and the kit are exactly as if no move had happened, so only a member can tell. Nodes go on trying to close those gates.

Another showed [a loss](bugs/liar-and-laggard-end-a-moved-history.md), which is mended.

## What is left of the older issues

| Issue | Now |
|---|---|
| Validators that no stop reaches, after a reseat or a settlement | Off loopback that takes a bucket which the recovery cannot reach and the old validators can, and the operator's false word. They then see what they would in a partition, and must go on, so no fix exists. |
| A ledger that is put back with its memory, from a backup, or resumed | The taken names in the bucket stop it. With no bucket, [gates](gates.md) shows that no fix exists. |
| A bare mount point | Off loopback no CometBFT ledger has a directory. For the others a node [notes the folder](bugs/bare-mount-point-spoils-the-archive.md#at-a-start) that it has seen there. |
| A member that only a peer has approved | A fenced start waits for no such member. |
| A simulated ledger has one disk | It is the default only on loopback, where one machine has every copy, so none could outlive that. With `--hosts` the default is CometBFT with a bucket. |

They remain for ledgers under rules 7, trials on loopback with no bucket, and simulated ledgers, which stand in for ledgers that Ferry does not run. So the code for those stays until rules 7 go, and little could be deleted.

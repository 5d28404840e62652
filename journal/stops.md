# The recoveries' side of the fence

At 56d5d291 each recovery began with "make sure that the old nodes can never run again". Nobody can do that for a site that is out of reach. Testers, all models, followed the manual with
machines that were only suspended. After a plain restore the old site confirmed a call that was lost. After a settlement, a call was both executed and refunded.

[Gates](gates.md) has what a validator does. This entry has what the commands do.

## Check, stop, read again

| Order | Result |
|---|---|
| Read, then stop | It misses the blocks that are attested between the two. |
| Stop, then read | It is safe, but a mistyped command or a stale file stops a sound ledger for good. The first prototype did this. |
| Check, stop, and read again | Chosen. A refusal of the first reading changes nothing. |

The price was a second reading of the archive, which doubled a restore's time. That [now reads only the end](interfaces.md#a-restore-read-everything-twice), unless the archive has gained something. The second reading can still refuse, and then says that the ledger is stopped.

A stop ends a generation and not a list of seats. A list would miss a validator that a rotation seats while the recovery reads, so the command would have to repeat until no new seat shows.

Stopping the generations that have gates was not enough. A tester, a model, restored a ledger after its settlement, and it executed a refunded call in a new generation. A restore that had not yet started had no gates to stop either.
So a recovery announces its generation and then looks for a settlement's mark, and a settlement writes that mark and then lists the generations. One of the two always sees the other.

A stopped validator still copies one block before it reads its gate. In two storms of four, such copies came after the second reading, and the restored nodes took them for a block that they lacked.
So a restore that has stopped a quorum notes in the archive that its generation is whole. Starts and further machines then pass over that one block, and no later one.

`spec/gate.pml` has both sides, with a faulty seat, a twin of each sound one, gates that open late, and pruning. It has no error in 6.4 million states, and each of its nine weakened rules fails.
It has two heights and one store. It leaves out a second recovery, moves of the archive, a store that is out of reach, and liveness.

Two tests put a proxy before MinIO, which lands the ledger's last blocks just before the first stop. They fail if the command does not read again.

## When the operator's word is needed

One function without I/O decides that, `takeover.check`. There are two mistakes to prevent.

**The stop reaches nobody.** Each gate names its store's address, so a replica shows. To ask for the flag at every such recovery would also ask it of an operator who restores nodes on their own machines, where no
second copy comes to life. The machine's memory tells the two apart. A watermark does not, since backups of the keys have it. A wrong guess was that any trace in memory would do: `member assemble` leaves one too.

**A rehearsal stops production.** A rehearsal has the real keys, and may have the real bucket by mistake. It is also cut off from the members, which a true recovery seldom is. So a command that has heard from no
member needs a flag before it stops a generation that its machine has not run. A rehearsal that reaches the members and the real bucket is a restore, and nothing can tell otherwise.

## Keys

The first design had every recovery seat new keys, as the epoch. A reseat does: its set must never have held office, and [an order is now used once](bugs/reused-order-revives-given-up-calls.md).

A plain restore keeps its keys. A rotation needs the admins, whom a restore does not, and each machine would have to make a key and send it to the others first. Behind a fence new keys add nothing, since the generation is the epoch.
Without one they would protect only the peers that have heard of the rotation, and no app. An operator who doubts that the old validators are gone can run `ferry admin rotate` afterwards.

## Settlements with no fence

Nothing can stop a ledger that shares no store with the command, and that reaches nobody. It cannot tell its own replacement from a partition, in which it must go on. So for restores and reseats a refusal is all that is possible.

A settlement has one more means, since a ledger executes no call after its deadline. `sign` refuses to roll a call back before that.

| Where the rule could be | Why not |
|---|---|
| In the survivor's broker, or in `apply` | The signer's word that a call was not executed must itself follow the deadline. A file that was signed early and applied late would pass. |
| In `sign`, as a wait | The admin would have gone through its records before the deadline. |

So the draft carries the deadlines that are still to come, and no block's result changes. Earlier releases refuse a field that they do not know. They therefore cannot sign such a draft, which enforces the rule on them too,
and the signed file drops the field so that they can apply and verify it. [The manual](../docs/on-call/recovery.md#if-the-ledger-cannot-be-stopped) lists what the rule leaves open.

## What was not deleted

The plan was to delete dismissals, the inquiry and `ferry proceed`. All three stay. A ledger with no bucket has nothing else, and a member's word is the only guard when a bucket is a replica, is lost, or goes back with the disks.

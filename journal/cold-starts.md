# Whom a starting node asks and waits for

## The problem

The [search for later blocks](later-blocks.md) asked too many and waited for too few.

- **It waited for any one peer.** A model that wrote none of Ferry restored a ledger from a backup, and paused its one witness for 8 s. A settled call became `NOT_FOUND`,
  and its index was given again. The same happened when the witness was up but had lost its attestations, and when no relay had run since the backup.
- **Every start asked every node of every ledger.** When each of 300 members restarted one validator, that was 360,000 handshakes, and outcomes fell by nine tenths for a minute.

The earlier entry argued that no rule tells a restored ledger from a sound one beside a dead peer. That is true. The mistake was to conclude that both must go on. Now both wait.

## Who vouches for a warm start

| Option | Why, or why not |
|---|---|
| A request with a nonce, signed by each validator key | Siblings on the last release could not answer, so the first nodes of each rolling upgrade would start cold. |
| The reports on the mesh. **Chosen.** | The link's TLS handshake is the nonce, and the proof of possession binds the seat to that link's key. The last release reports nothing until its search ends, so its reports already mean the right thing. |
| Count only siblings that sign, as the old shortcut did | A node sits out two heights after a start, which may last for ever on a ledger with no empty blocks. Two nodes that remember their blocks could not vouch for a third either. |

A searching node used to be silent. It now reports that it is searching, and is no witness. So a node knows at once that too few can vouch, and a whole
ledger's start loses no time. Otherwise it searches after 5 s with no new block, which bounds what a liar gains by claiming a height that does not exist.

Beside 12 other ledgers of four nodes, which took connections and never answered, three validators were restarted in turn with no memory. Each opened 48 links to them on the last release, and now opens 2, to its keepers.
The patch day itself was not run again.

A node that only its machine vouches for still asks everyone, for 3 s. Letting such nodes vouch for each other unasked would save that, but machines that a ledger has moved away from remember just as well.

## Who keeps the latest attestation

Any block after a backup proves it old, and a cold start asks everyone. So one keeper is enough, and it need not have the very last block.

| Option | Tellings a second, at 300 members of four nodes |
|---|---|
| Every peer, every 2 s | 180,000, busy or idle |
| The destinations of unacked segments | Up to that for a hub, and none for an admin's change |
| Two peers, at most every 2 s, after a block with work. **Chosen.** | 1,200 if all are busy, and 0.7 if all are idle |

Those are counts, and were not run. `BenchmarkTell` took 1.1 and 2.2 ms of CPU for both ends of one telling, on an AMD EPYC that was overloaded by other work, and 3.8 and 4.6 ms with a new link each time.
So links are kept while there is work, and a ledger that is always busy pays 4 to 9 ms a second. Leaving out the tellings that an ack has made needless would save most of that, and is not built.

The attestation travels as the last of the node's handovers, so peers on the last release keep it and show it unchanged. Handovers now go to those two peers too, and no longer to all.
A list gives way to one that is higher or later in time, since a recovery may leave a longer history behind. The last release goes by height alone.

A peer's word that it has taken an unknown segment now binds a cold start. A liar gains nothing by it that silence would not give.

## Members that the backup does not know

The block that approved a newcomer did work, so an older member usually holds proof already. That fails if the keepers were out of reach, or have left. So a cold node also asks each peer for the records that it lacks, and waits for those members.
The last release answers that too, though only while it serves.

One lying node must not invent a member, so a record takes enough of a peer's nodes. A lying peer must not answer in a newcomer's name, and a first record has no signature, so each different record is waited for.
Naming the liar drops its records. Newcomers introduce nobody, or the chain would have no end.

Old data cannot tell which of a peer's nodes have seats now, so over two thirds of all its nodes must answer. The old count was a quorum of its validators from among any nodes, which three lagging spares could give,
and which came to one node for a member known only from its record.

## Naming the absent

A file beside the watermark would go into the next backup, and a ticket in the machine's memory needs the node's container. `ferry proceed` is a request to the running node, under the admin's key or the node's own, and ends with the process.
A sibling's key will not do, since one faulty validator could then end every node's wait.

## What went wrong

- The first version began no search while a node was copying. One peer that claimed to be far ahead sent the other three to copy, and nothing called that off. Three of the engine's tests halted.
- The heads of routes were listed only for peers that had answered something, and were zero otherwise. That was harmless while a peer's objection could be outvoted. The first release's data has a route with one segment taken and no answer, and its sound ledger was called old.
- A keeper's proof is usually the highest, and hid that the archive had later blocks too. `restore` now names the other witnesses.
- Since a peer's word now binds, the borrowing of attestations between its nodes was deleted. But `restore` and askers on the last release heed only proof, and a peer that had replaced its disks had none. It is back.
- A model that tested the result lost calls in three more ways. A peer that knew its own data to be old still cleared the asker, and so did an empty peer with a watermark, which passed for a founder. Such nodes now say that they are unsure.
  And a keeper that replaced its disks one by one lost the lists, so each node now copies its siblings' when it starts, into files of their own.
- A node asked nothing more of a peer that had answered, so it never learned that a newcomer had retired while it was awaited. It now asks one such node again in each round.
- The audit's restored ledger waited for ever in two of six runs on two cores. A guest that only its peer had approved was gone, and that peer had no record of its retiring. Old data cannot tell that it never approved the guest, so the wait stays, and the audit's operator now names absent guests.
- The search worked out a finding after every reply. With 4,000 sources down, that took 6.7 s of CPU in 20 s. Replies within 100 ms now share one.
- **It is not smaller.** About 490 lines went and 1,250 came, tests and generated code apart. The command takes 160 of the difference, newcomers 150, and the keepers 110.
  The book of deliveries' attestations and its borrowing, about 240 lines, can go once no asker runs the last release and `restore` heeds a peer's word.

# The catalog: the state commits to the history

## The problem

A block committed only to the one before it, and a simulated ledger's to nothing. So a node could not tell whether a lone copy of an old
block was true. It had five ways to guess: its own pin, its siblings' pins, a walk back along the chain, the blocks on both sides, and
block times. Each had an input on which it lost data. A model that had written none of Ferry showed these on the real programs:

- A new disk stored a hole for a block that one sibling had, since it wanted *f* + 1 copies. The next new disk lost the block, and `doctor` exited 0 throughout.
- `restore` took a gap as archived after reading its last block.
- A new machine overwrote the only manifest of a span's second copy, since a manifest's name was a position in the list of nodes.
- `archive_versioned = true` was believed of a plain directory, and no node ever read a version.

Three more had expected-to-fail tests. The common cause was that no attested state named a span's content or its key. Also, nothing mended
damage while copies remained.

## What the state keeps

| Option | Cost | Why not |
|---|---|---|
| A Merkle log, with its root in a new statement | A few dozen hashes a block, and a state of constant size | A proof needs the inner nodes. Once a block is lost they cannot be made again, so they need a store and a protocol of their own. The spans' keys need a record for each span anyway. |
| A hash for each block | 1 GB of state a year, at a block a second | Every new node copies the state before it votes. |
| **A digest and a key for each span** | 74 bytes for 64 blocks, or 36 MB a year | Chosen. |

The digest is of a *page*, which has a line for each block. A page proves 63 blocks when the 64th is lost, so it must outlive its blocks. Each node
keeps every page, and so does the archive. Until a span is complete its lines are in the state, and they stay there for one more span. With only a
running hash, one block that was damaged before its span ended would have left the other 63 unprovable.

A line also has the block's time and the kinds of call that ended in it. Otherwise a new node would have to read the whole archive to make its index, or
believe its siblings' summaries. A listing now also passes a lost block that had nothing for it.

A CometBFT block states its own writes, so the next block lists it. The digest of its events waits in the state, so that no payload is hashed twice.
`BenchmarkAddPrevious`, on a busy AMD EPYC, gives 3.4 µs for an empty block, 0.96 ms for 2,000 calls with 300 peers, and 3.7 ms for 20,000. That is
0.2 to 0.5 µs a call. A simulated ledger now hashes its events, which it did not do before. Neither cost was measured end to end.

No statement carries the catalog, so present validators cannot yet prove an old outcome to an outsider.

## What the archive keeps

| Option | Why not |
|---|---|
| The same bytes from every node, under their digest | Attestations, timings and the broker's sentences differ between sound nodes, and proofs need the attestations. They would need a second object that differs after all. |
| A layout of parts that follows from the page | A part with a hole would have the name of the whole part. A slow write by a node that lacks the block could then replace the only copy. |
| **Names from the entry, and each block proved as it is read** | Chosen. |

The key is derived from the digest and a block's secret seed, and the names from the key. A part is named by its heights and has all of them, so two
sound writers can only replace like with like. A manifest is named by the list of nodes that can open it. The price is one listing for each span
that is read, and a hash of each block in place of one of each object.

A key derived from the content alone would have needed no state. It was dropped because a span of a quiet simulated ledger can be guessed.

## Old spans

A block's result must not depend on the archive, so old spans are entered on testimony.

| Option | Why not |
|---|---|
| Validators check the proposer's digests before they vote | A validator that has not read that far yet costs a round. |
| The proposer collects *f* + 1 signatures first | It needs a protocol of its own, with batches that all signers have finished. |
| **Each proposer signs its own opinions, and the state counts them** | Chosen. Any testimony is safe to decide, and a ledger with no empty blocks only takes longer. |

An entered span is archived again in the new form, and its old objects are then just another source. That doubles an old archive until the operator
deletes them. The alternative was to put old manifests in the state, and they could then never be mended.

Under rules 4 there is no key in the state, so this release archives nothing there. Keeping the old writer would have kept slots and second copies.
Three ways to prove a block remain for spans that are not entered, in `old_proof.go` and `old_pins.go`: a pin, a sound sibling, and the chain. The guess by
times is gone. A lone node that archived two histories and lost its pins now refuses to choose.

The code that reads pins must stay for as long as the fourth release's data opens. A pin has the key of an old span's objects, and is the only proof of a span that has left every disk. A node that joins before
the span is entered gets that key only from its siblings' pins, and so does a node of the fourth release during an upgrade. No new span is pinned.

## The probe

Conditional puts do not help, since a faulty node leaves the condition out. A node writes an object, tries to delete that version with and without the
bypass of a lock, overwrites it, and reads the version back. On MinIO that fails with the owner's credentials, and passes with a policy that lacks deletion.
A probe cannot safely try a lifecycle rule, so `archive_versioned` stays as the operator's word for that. A directory always fails, so the tests and the
bench now serve theirs as a bucket.

## Wrong guesses

- **An empty node went by the archive whenever too few siblings said that they held a block.** On a link of 150 kB/s none answered within 2 s, so the node
  answered without blocks that all three had. It now needs one sibling to say that it let go, or all to say that they lack the block.
- **The patrol went only as far as the spans that had been tended.** On a node with new notes that was none, and it then slept for an hour.
- **The store's last state would show a span's entry once the next block was published.** A CometBFT node shows a block before it stores it.
- **One sibling at a time would do for a copy.** One that answered first and then sent nothing cost a minute a block. All now send theirs at once.
- **A node's opinions are of its own blocks.** They are not if the blocks are put back without `pins/`, and an entry is for good. A node now checks its last opinion before it testifies.
- **It would be smaller.** The packages `history` and `archive` had 4,431 lines, and with `catalog` they have about 5,000. The choosing among copies shrank from
  948 lines to 535, with 320 more that serve only old spans. The growth is what was not there: the catalog and testimony (490), mending of disks,
  the patrol, the findings for `doctor`, listings, versions and the probe.

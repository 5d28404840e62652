# Whom a node believes about the archive

[The catalog](catalog.md) has since replaced this design.

## The problem

Every node could write the archive and open all of it. Reproductions against the second release showed what followed:

- A node that came back empty served whatever manifest it found: outcomes that one validator had rewritten, or an
  earlier ledger's history under the same keys, with 480 of 481 calls left out of a listing.
- One false manifest stopped archiving until a person removed it.
- Nodes checked a span once, and deleted their blocks whenever a 16 MiB file had filled, whatever had become of the archive.
- An open segment's proof was read from the archive, so one lost object stopped its route for good.

By reading, a removed validator also kept `archive.key`, which could not change.

## Checking a span without its blocks

None of these was timed. They were compared by what they let a liar do.

| Option | Against |
|---|---|
| Check each block's attestation and state statement as it is read | An earlier ledger with the same keys passes, as does a holder of retired keys. The manifest's summary, which decides what a listing skips, is in no statement. |
| Walk the chain of state statements back from the node's own first block | It reads the whole archive before anything old is served, one lost object hides all before it, and rules 1 made no chain. |
| Take the manifest that f+1 siblings have pinned | Honest nodes can pin different true copies, and a liar can arrange that. |

The third was chosen, since it reads nothing from the archive. If the pins differ, the node reads the copies and takes one whose
content f+1 share. A node that rejects the archive's manifest tries its siblings' pins before it writes, so that they seldom differ.
When the siblings cannot help, the first two options are used together: see [pins](pins.md).

The second release pinned no summaries. So a node that returns reads those spans once to index them, in the background.

## A false manifest

Overwriting it would let a misconfigured ledger destroy another's archive, and the liar would overwrite it again. Each node has a slot
of its own instead, and a writer pins what it wrote even if that has been overwritten already.

## Keys

| Option | Against |
|---|---|
| A new shared key when a node leaves, fetched like the decryption key | Nodes hear of the departure one by one, and a late one hands the new key to the node that left. A new node cannot tell that the old key is exposed. |
| Derive it from the ledger's decryption key | It changes without notice, so every backup goes stale. |
| A random key for each span, sealed in the manifest for each present node's identity | Old manifests name nodes that are gone. |

The third has no event to detect and no key file. The key travels in the pin, which a new node fetches anyway. Its drawback is met
by the pass that also completes a moved archive: each node publishes again any manifest that it cannot open. The second release cannot
read these manifests, so they start with rules 3. The index now holds keys, so a stolen data disk with access to the bucket opens the history.

## Proofs for open calls

Keeping every block since the oldest unacked segment would be simpler, but a route's last segment is never acked while it is idle,
so one quiet peer would stop all freeing. A node lists what is needed each time that it deletes a file, keeps those blocks'
statements and attestations, and drops the rest.

## What went wrong

- A sibling first answered "I still have the blocks" if it had any of a span. When all had lost their indexes and the first
  half of one span, each waited for the others for good. It now says so only of a whole span.
- The cache of parts would have passed a lost object as sound when its span was checked again, so finding a loss empties its slot.
- The S3 library turns any 404 without XML into `NoSuchKey`, and the two cannot be told apart afterwards. The check had to go in
  the HTTP transport.

## A planted object

Reads stopped at 4 GiB, and any node can write any object. A bound from `block_mib` was the first thought, but it limits transactions and what handlers produce,
not the record, and a bound that is too low would lose archived blocks. So 32 MiB is read at once, and more only after a pass that hashes it. That pass is allowed
by a pinned manifest, by the size of the node's own block, or up to 512 MiB while copies are compared for want of a pin.

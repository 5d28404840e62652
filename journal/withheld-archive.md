# Who is told where the archive is

## The problem

An unapproved `member join` wrote a member's bucket into the newcomer's file. It came from the member's record, and `Exchange` gave it to
anyone as well, for the sake of `member fetch`. A new machine has no key that the ledger knows when it fetches, so it is a stranger too.
Yet its node must have the archive, or it waits for ever for blocks that the others have let go of.

## Options

| Option | Why not |
|---|---|
| The operator copies the setting. | A replaced node has already been stranded that way. |
| The fingerprint admits the asker. | Anyone can compute it from the public records. |
| The record has the address, sealed for each node. | Each edit of `archive` would need a published record, and it adds a format. |
| **The node asks its siblings, once they list its key.** | |

Records and exported files leave the archive out. A stranger learns only whether there is one, from an address under `.invalid`.
That has the form of a bucket so that apps and commands of the release before still read a fetched file, and so that such a node
finds its archive unreachable, and not absent. The node keeps the answer beside its watermark, because a whole ledger of fetched
machines must be able to start.

## What is left

A ledger's only node has nobody to ask, and says to copy the setting. A record that was published with the address has it until
`member publish` replaces that. The consensus and gateway addresses stay in records, which is how a member's own machines and apps find them.

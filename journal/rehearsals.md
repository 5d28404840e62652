# Keeping a rehearsal from the real ledger

## The problem

A rehearsal starts from the real kits, so it has the real keys, the real bucket's address and the real peers'. `--rehearsal` only kept the command from writing a stop. Everything else rested on the operator's edits, and testers, all models, found a harm for each edit that was left out:

| Left out | What followed |
|---|---|
| A copy of the bucket | A later real restore took the rehearsal's generation, and a peer executed its test calls. Or the real ledger's next cold start took its copies for later blocks. |
| Nothing, from a node's data | The nodes marked the real bucket as left, and every reader refused it. |
| A copy of the documents | The rehearsal erased real ones. |
| The firewall, or a copy of the token | Known already: a peer freezes the ledger, or the real signer loses its key. |

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| Refuse a bucket whose gates name it as their own | It mends one row. A replica at the same address passes, and so does a ledger with no gates. The operator must still copy a whole bucket. |
| Write under another prefix of the same bucket | Nothing real is changed, but a locked bucket keeps the rehearsal's objects for years, and it needs credentials that can write. |
| Give the rehearsal validator keys of its own | The strongest, since no peer could verify its blocks. But each gateway and empty node would have to be told to trust them, and it would not rehearse the use of the real keys. |
| **Make it a fact of the generation** | Chosen. The name reaches every node and its data, backups and gateways, with no edit. |

## How each way out is closed

Each is closed at the one place through which all its uses pass.

| Way out | Closed by |
|---|---|
| Any store, former ones too | The archive's lowest layer. It holds the store through an interface that has no method which writes, and writes to a folder of the node's own. |
| Asking and telling members | The node's view of the network, which has no other ledger. |
| Being asked by relays and members | The TLS handshake. |
| The HSM | The request, which borrows the key. |
| Documents | The store's mark, which names a generation. |
| The real nodes | They ignore a greeting from a rehearsal's generation. |

Its nodes make no checkpoints, since they share no place to sign one in. So a rehearsal does not try out the bucket's write permissions.

## What was wrong on the way

The testers' three scripts passed while the first test, which compares every byte of the archive, failed. Nodes that start empty do not know yet that they are a rehearsal's, and wrote their marks and probes. A node with no block now writes only in order to sign.

## What is left

- A process that has only a kit cannot know what it is for. A gateway or an admin's command that reaches the real nodes is a real one, and an empty node that reaches them is a second real node.
- A real node with an empty disk may follow a rehearsal that greets it first. The ledger then lacks one node, whose log says why.
- `ferry-signer adopt` still takes a key, since it cannot know why it is run. A rehearsal no longer needs it.
- A simulated ledger has no generations, so `vouch --rehearsal` now refuses it.

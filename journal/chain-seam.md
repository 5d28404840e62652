# A seam for other ledgers

## The problem

Only Ferry's own node could serve the ledger interface. An engine had to drive `host.Host` through about a dozen calls,
all of them under `internal/`, and its name was compared in the network file, the commands and the doctor.

## Options

None of these differ on the path of Ferry's own engines, so none was timed.

| Option | Verdict |
|---|---|
| Make `host` public. | It assumes that the engine fills blocks from Ferry's mempool and holds snapshots. A chain behind RPC does neither, and every call would have become a promise. |
| A chain pushes blocks and states into a sink. | Each chain would repeat the loop that loads, follows, fails and loads again. That loop is where an old answer could get out. |
| A chain answers five questions, and one adapter asks them. | Chosen. The chain keeps no state for Ferry, and the adapter drives the same host as the other engines. |

The adapter derives a block's segments from its seals and the state after it, so a chain stores nothing more than the
block's record. It has no queue of transactions: it submits what is in the host's mempool, whose limits are then the only ones.

The formats stay under `internal/wire`. `broker` and `chain` give aliases for the few types that a ledger must name, so
the rest can still change.

## What failed

- **Two adapters raced for the encryption key.** Each proposed one. The loser saw the winner's key and deleted its own
  secret, and then its proposal landed, which left the ledger with a key that nobody held. The suite found this under the
  race detector, with two adapters on one ledger. A proposal now names the key that it replaces, and eight runs in a row passed.
- **Lag was first counted in blocks alone.** With 10 ms blocks, a stall of two seconds made both adapters stop
  answering. It now takes 10 s as well.
- **A failed read was a panic that only an engine's own goroutines caught.** That suits a disk, and not a node that
  restarts. The host now turns it into `unavailable`, and its `Start` no longer keeps a lock through it.

## Faults

The host drew a random number for each read and each transaction, to see whether to spoil it. That code is now an injector
in `internal/engine/fault`, which a CometBFT node has only with `--allow-faults`. Dropping needed no help from the host. Stale
reads need old states, so the host keeps one neutral hook, `Config.Reads`.

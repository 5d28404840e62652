# Trimming: what was deleted, what was kept, and why

## The problem

The product had nearly doubled in one release and had never been reread. At `432792b` it was 68,176 lines, without tests,
the harness, examples and generated code. The aim for the commands, the network file, the transport, the host, the formats, the
simulated ledger and the Cosmos module was to lose 3,500 of them, with behaviour, speed and documented names unchanged.
**They lost about 650.**

## How it was searched

| Search | Found |
|---|---|
| `deadcode` from golang.org/x/tools | Nothing that neither module, a test nor the public API uses. |
| Every function, constant and field under `internal/` that no product code names | Methods of interfaces, and a few helpers of tests. |
| Runs of six lines that stand twice | In Go, almost only imports and blocks of constants. |
| Reading those packages, but for most of the broker and of `wire/route` | The twins below. All else serves a documented command, limit or failure. |

My wrong guess was that code which had grown so fast would be full of leftovers. It is large because it has many features, each
written once. Twins of five or ten lines save almost nothing once their shared function has a comment.

## What changed

| Change | Lines |
|---|---|
| [Forecasts and previews](previews.md) are gone | −649 |
| One helper starts test networks. It is in `testkit`, so most of this is lines that are no longer counted | −250 |
| Twins: authorizing before decoding, replacing a file, sleeping, looking up an entry, loading the network file, "a third", retrying | −45 |
| `if` headers no longer assign | +81 |
| The protocol's limits are in `wire/limit`, with a test that each fits within the next | +45 |
| The first release's blocks are taken in `catchup/migration.go` alone | +46 |
| The Cosmos module uses only public packages: `chain/cosmos`, `View.Admit`, and helpers for commands in `node` | +118 |

A follower also computes a block's root, and each answer's report, once. That was not timed.

## What was kept

- **The broker still reads the first release's records where it meets them.** One migration that rewrote them all would be a block's
  writes, and the digests of rules 2 are fixed. It could run at the step to rules 3, but the old decoders must stay until then, so it
  would only add code. Old proofs have one verifier of their own, `attest/comet/header.go`.
- **Ferry's own engines do not go through `chain.Engine`.** That interface is for a ledger in another process: the adapter
  offers it transactions, awaits its blocks and reads its state by requests, which adds to the hop that the engine is built to
  shorten. A second hook on it, handing over the process's internals, would be the same table under another name. And their traits
  must stay in `netfile`, or every app would link CometBFT.
- **The simulated ledger's working ahead and its timer.** Like forecasts they serve only the simulator, but unlike them they lie almost
  wholly inside its package.
- **Raising an atomic number** is a loop of three lines in three layers. A package that all may import is longer than the copies.
- **Hand-written plumbing** in `mux`, `socket` and `tomlfile`. The first two won [measurements](transport.md) against libraries, and
  the TOML library neither gives a field's line nor edits a file in place.

# A flood at a gateway

## The problem

A session's batches run in order, and the gateway signed everything that it admitted. A quiet service therefore waited behind all that a flood had queued.

## Options

- **A session for each service,** with turns in the mempool. It is exact, but costs a signature for each service and batch. Not built.
- **One session for floods and one for the rest.** A service could change session only with nothing in flight. Not built.
- **Sign little more than the next block takes,** and keep the rest where tokens and services can take turns. Chosen. The ledger says which batches still wait, so the finality delay plays no part.

`go test ./internal/gateway -run NONE -bench Quiet -benchtime 1x` offers 40,000 calls/s for 30 s to simulated ledgers with 1 s blocks that settle 10,000. One run each, side by side on a busy 32-core AMD EPYC. Times are a quiet token's, until its call is saved, in ms.

| Flood | 99ee7c5: p50, p99 | With turns: p50, p99 | Flood saved a second, before and after |
|---|---|---|---|
| none | 706, 1,196 | 706, 1,196 | |
| one service | 7,667, 8,191 | 1,138, 2,910 | 9,948, 9,962 |
| eight services | 12,632, 13,193 | 1,117, 2,162 | 9,987, 10,298 |

The p99 of 2,910 ms is more than a block over that alone. Traces put such calls in the flood's first seconds. Its first whole block comes back as a whole block of receipts, to which new calls give way, and after that the ledger takes half. Starting at half would cost every large burst a block. Instead the window is under half for the four blocks after a backlog begins, grows slowly past half, and may be exceeded a little by services that have no backlog.

| Flood | Then: p50, p99 | Flood saved a second |
|---|---|---|
| one service | 1,076, 1,908 | 9,712 |
| eight services | 1,051, 1,665 | 9,901 |

The cap alone was not enough. In a model with receipts, one block that gave way shrank the window, which then overshot, so a quiet call was two blocks late at the 12th second.

## What I got wrong

The first rule for "the block was full" compared the cuts that two batches were meant for. On real processes a window of exactly two blocks satisfied it for ever. The rule now asks whether a waiting batch's cut has passed.

Any block that left a batch at first shrank the window. That hurt steady traffic, whose calls sometimes give way to a burst of receipts: the next block had room for everything, but the gateway had not signed it. In the model, blocks that left 597, 393 and 189 calls made 1,343, 1,009 and 415 late. With no backlog it now takes two such blocks running, and only the calls that were left are late. On real processes, with `relay-loss.toml`'s hot pair among four ledgers for 150 s and the builds side by side, 91,900 calls missed their first block before that change, 33,600 and 40,600 after it, and 37,800 and 41,600 at `99ee7c5`.

Once that first rule was mended, every quiet call was still one block late, though the model in `window_test.go` had only about 40% late. The model has no client, and the Go client held its calls until the flood had filled the block. A gateway with a backlog now tells no plan.

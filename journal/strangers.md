# A simulated ledger that acts as a stranger's

## The problem

The simulated ledger tells relays its plan, holds a cut for a delivery, and makes a block irreversible early so that
previews can go ahead. Another's ledger does none of this. `assist = false` turns it off. **The gap is not closed.**

## Options

| Option | Verdict |
|---|---|
| Send a preview as soon as its block has run | Built. Any engine can, and a lost block's previews are simply replaced. |
| Write the block while a reorg can still take it | Built. A real ledger's finality delay includes that write. It makes the imitation fairer, and gains nothing elsewhere. |
| Guess the cuts from past block times, so that gateways can hold calls | Not built. It would save CPU and no latency, and a wrong clock would cost calls a block. |

## Measured

`relay-loss.toml` on a shared 32-core EPYC. The other users' load differed so much between runs that **they cannot show
whether the two changes help**.

| | Other cores busy | On floor | p99 excess, ms: die, pause, wake | Gateways' CPU, µs a call |
|---|---|---|---|---|
| With assistance | 18 | 96.6% | 42, 1,124, 1,955 | 10 |
| | 18 | 98.7% | 989, 198, 1,014 | 10 |
| Without, after both changes | 14 | 94.0% | 2,002, 2,442, 1,123 | 76 |
| | 21 | 86.9% | 2,016, 3,141, 2,956 | 48 |
| Without, before them | 7 | 96.8% | 1,995, 1,003, 1,156 | 81 |

## What is left

This seed makes the hot route's blocks final just as the other ledger cuts. By the model in [previews](previews.md), a
hop of 3 ms then fails a third of the windows and one of 15 ms three quarters, unless the cut waits. Without assistance
the hop still holds a sync of the watermark, which must follow finality (R11).

With no plan, apps and gateways also send every call at once, which is where the gateways' CPU goes.

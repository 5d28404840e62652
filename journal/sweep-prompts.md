# How a survivor learns that the fleet is gone

## The problem

The fleet sweeps four times a second, so on a roster of 300 each relay's turn comes every 75 s. A survivor that watches no
busy route hears nothing when the others die, and calls waited for its turn. Shorter turns were ruled out: they multiply
the cost of an idle fleet, which must stay under one core.

## Options

| Option | Why not |
|---|---|
| Each relay asks a ledger every 2 s when it was last surveyed. | 150 more requests a second for ever, on top of 240 surveys. |
| A ledger that goes unsurveyed tells every relay. | 18,000 messages and up to 300 rounds for each false alarm, and alarms come when the machine is already slow. |
| A ledger counts its connected relays. | A paused relay stays connected. |
| **A ledger that goes unsurveyed prompts one relay, then two, then four.** | Chosen. The others were reckoned, not built. |

A ledger that lies must harm only its own pairs, and a round loads every ledger. So a relay sweeps only when most of its
ledgers have prompted it. That works because all of them prompt in one order: whoever swept last, first.

## Measured

Six cores of a shared 32-core EPYC, old and new in turn. `experiments/ownership/last-relay.toml` with seeds 1, 2 and 3:

| Longest excess of a call, s | Turns alone | With prompts |
|---|---|---|
| 299 relays killed | 51.5, 49.5, 18.1 | 4.6, 2.5, 3.1 |
| 299 relays paused | 55.0, 44.4, 11.6 | 8.5, 7.0, 6.5 |

That is longer than the first prompt takes. A call needs a route each way, and a route is adopted only by a round that finds
it lagging, which probably explains the rest; it was not traced.

`scenarios/idle.toml` used 0.55, 0.61 and 0.58 cores in its window before, and 0.56, 0.55 and 0.60 after.

## What is left

Relays that survey and carry nothing keep the ledgers quiet only if [they are many](bugs/surveying-relay-holds-off-prompts.md). A
ledger cannot tell such a relay from an honest one without reading its peers' cursors, which is the sweep's own job.

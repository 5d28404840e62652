# What a route's block costs

## The problem

`wide.toml` should cost 200 µs a call, and `many-validators.toml` 120. **Neither is met.** Figures are from runs cut to about
35 s on a shared 32-core EPYC, one run each, and its other users kept 4 to 15 cores busy.

| | Before | After |
|---|---|---|
| `wide.toml`: CPU a call in two windows, µs | 325; 253 | 345; 336, with encryption |
| the relays' part | 99; 82 | 76; 76 |
| duplicates | 2.1%; 5.1% | 0.1%; 0.7% |
| on floor | 95.6%; 84.9% | 97.1%; 97.9% |
| refused | 16,736 | 0 |
| `many-validators.toml`: CPU a call, µs | 205 | 179, with encryption |
| duplicates | 12% | 0.04% |

Two later runs of `wide.toml` collapsed and refused a fifth of their calls or more, on a machine whose syncs were stalling.
So did `99ee7c5` in one run beside them.

## The roofline

200 ledgers make about 150 blocks a second, and each has a segment for most of its peers: some 24,000 segments, or one for
two calls. Each needs a header check at its destination, a delivery and an answer. The checks alone, at 65 to 90 µs with
warm caches, come to about 35 µs a call.

| Share of the profile, after | Ledgers | Relays |
|---|---|---|
| Header checks | 26% | 3% |
| Writing to and reading from sockets | 18% | 44% |
| The scheduler | 10% | 13% |
| Making and storing blocks | 20% | |

The relays that were profiled had no turn to sweep in that time.

With 100 validators the checks are 54% of a ledger's profile, or 75 µs a call.

## Options

| Option | Result |
|---|---|
| A survey with no message or string for each route | In use. Answering surveys fell from 9% of the ledgers' profile to 1%. |
| Keep each validator's expanded key | In use. 94 µs becomes 65 for 3 signatures, and 1,175 becomes 981 for 67. |
| One batch for the signatures of many headers | 14 headers take 45 µs each, against 65. It would save about 10 µs a call, if they arrived together. They do not. |
| One aggregate BLS signature | 1,400 to 2,000 µs for 67 signers, with `blst`. It saves 4 KB of each proof, and costs more time. |
| Answer only every fourth accepted delivery | Not built. By the profile it saves about 40 µs a call. The relay would have to assume cursors that it has not heard. |
| Give a relay 14 sources and 14 destinations, and hold its deliveries until just before each cut | Not built. It cuts messages to a third and allows the large batch, for about 120 µs a call. |

The last is the only one that could reach the target. It needs every destination's plan, standbys that wait for a planned
time, and a margin before the cut that is wide enough for a takeover. The signature figures are from
`experiments/signatures`.

## Wrong guesses

- I took the sweep for a fixed, small cost. Its rate is fixed, but each round grows with the square of the ledgers.
- I expected an aggregate signature to win at 67 signers. One pairing costs more than the whole batch.

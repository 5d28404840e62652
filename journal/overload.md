# Past the ceiling

## The problem

Every bound in Ferry came from configured capacity: a gateway holds some blocks' worth of calls, a route a window. When
blocks are far larger than the CPU can fill, those bounds are never met in time. `ceiling.toml` showed it: offered
700,000 calls/s on one machine, the network settled 245,000 a second, against 442,000 to 498,000 when offered 500,000.
It refused only 2% of the run's calls, 13 million were open at once, and memory went from 65 to 96 GiB.

## Options

| Option | Result |
|---|---|
| Refuse when the oldest unanswered call is old | Not built. It cannot tell overload from a 4 s pause of a validator, which should cost time and no refusals. |
| Refuse on a route whose oldest segment is old | Not built. That is exactly what a partition looks like, and calls should be saved through one. |
| **Throttle the gateway when the *newest* call in a block is late, three blocks running** | Built. After a hiccup the first block takes everything, so its newest call is fresh; only a standing queue trips it. |

`overload.toml` offers one ledger 250,000 calls/s, over twice what it can execute. One run each, side by side, for the
last 20 s:

| | Outcomes a second | Open calls at the end | Largest ledger | Gateway |
|---|---|---|---|---|
| Fixed limits | 54,000 | 1,542,000 | 5.1 GiB | 1.4 GiB |
| Throttle | 88,000 | 154,000 | 4.4 GiB | 1.0 GiB |

The throttle stays.

## What I guessed wrong

I expected it to cure `ceiling.toml` too. It did nothing there: 238,000 a second at 700,000 offered, and the same memory.
With 420 processes on 32 saturated cores the gateways seldom see three late blocks, so most calls are still saved. The
queue appears to form on the routes: only 6% of calls make their blocks, and a quarter of deliveries are duplicates,
as late owners wake their standbys. Only the route windows push back there, at a million calls each. Nothing is lost
and the backlog drains at over 800,000 a second once the load falls, but the collapse is real and still open.

The signal needed is the round trip of a route while it is *moving*, which separates this from a partition. It belongs
in the broker's R8, as a window that follows the route's recent rate of receipts.

# Forecasts: a block waits for a delivery that is on its way

## The problem

With [previews](previews.md) a hop took 2 to 3 ms, and `relay-loss.toml` still failed about one window in three. The
report's table of misses by slack showed why: of the calls with under 2 ms between one ledger's finality and the other's
cut, 81 to 99% missed that block. On the hot route that is 5,000 calls at a time.

I had concluded that nothing more could be done, because I was only looking for a faster hop. But a hop costs a block only
because the cut is at a fixed instant, and the source knows 200 ms ahead when it will be final.

## Options

| Option | Verdict |
|---|---|
| A faster hop | What is left is waking three processes and checking signatures twice. The model still fails 21% of windows at 1 ms. |
| Cut every block 5 ms late | Gains nothing: its finality is then 5 ms late too, and the next hop has the same odds. |
| The same, but keep the planned finality | Refused. It shortens the scenario's finality delay, so the gain would not be Ferry's. |
| Send the attestation early, to be used later | Refused: R11. |
| Tell the destination of every segment | Not built. It doubles the messages into each ledger, for the few in a hundred that matter. |
| **Tell it only of those that fall near a cut, and hold that cut** | Built. |

A hold of *x* ms makes every call in the block *x* later, and saves one route a whole interval. An average route has a
45th of a block, so up to about 20 ms pays even in mean latency. That is the cap. The hold is added to the block's
finality, and floors still use the planned times, so it is all charged as excess.

A forecast names the *planned* finality, without the source's own hold. Otherwise each hold would make its neighbours miss.
Holds do not snowball: one of *x* ms causes about *x*/22 others, each half as long.

The gain needs ledgers that know their finality ahead. CometBFT does not, and gets nothing. Nor does it help across
distance: if every block waited out a 100 ms hop, that would be the second row above.

## The other half: a full block

The hot route's receipts sometimes come three blocks' worth at once, and with the new calls they pass `port/0`'s 20,000
steps. Something must wait. The broker deferred outcomes, each of which is then a block late for certain. But the burst
comes because this block was cut late, so its new calls will probably miss the destination's next block anyway, and lose
nothing by being saved one later.

So the mempool now holds batches back for a burst that the block can finish. Doing that in every crowded block would let
one pair's backlog delay other pairs' calls, against R9, so it is never done twice running. It is the proposer's choice,
and changes no rule of the broker.

| `experiments/previews/model.py` | Windows that fail |
|---|---|
| 2 to 3 ms hops | 28 to 33% |
| Forecasts | 7.5% |
| Forecasts, and new calls give way | 2.6% |

Failures are too rare for the runs below to confirm the last step; that choice rests on the model. Its price is in the
share on floor: a deferred call is off its floor even when its outcome is not late, so a window can have 98% on floor
and a p99 excess of 31 ms.

## Measured

Three runs of each, alternating, on a machine that ran nothing else. Misses are calls that lost a block between ledgers,
in the whole run.

| Build | Misses | p99 excess, ms: die, pause, wake |
|---|---|---|
| Before, `7e1a4ea` | 58,871 | **1,006,** 40, 36 |
| | 40,481 | 26, 19, 22 |
| | 31,013 | **1,100,** 26, 25 |
| With both, `e64b002` | 5,343 | 22, 25, 24 |
| | 798 | 33, 31, 26 |
| | 6,838 | 26, **941,** 39 |

After the first fix under "Wrong guesses", three runs of `6815959` against the baseline had 504, 1,968 and 726 misses, and
met the target in all nine windows. Two runs on 12 cores of a busy machine met it in five of six.

Misses before the first block rose from about 3,000 to between 10,000 and 23,000: those are the calls that gave way.
CPU a call did not move beyond the runs' spread. The old build met seven windows of nine here and four of nine in an
earlier series, so nine windows say little; the misses are the better measure.

## Wrong guesses

- The first version still lost a hot block in half of its runs, nearly always with under 1 ms of slack. On that route a
  forecast could share a message with megabytes of previews, and the relay's idea of the cut came from a request that had
  queued behind them. Forecasts now travel alone, and the relay allows for that request's whole round trip.
- With misses gone I expected a p99 near 10 ms. But when 0.9% of calls are late, the p99 is the slowest of all the others:
  the last outcome of the largest block, after a hold. It was 56 to 68 ms in one run. The gateway sent 1 MiB responses, so
  the app could decode nothing until 5,900 outcomes were encoded. At 128 KiB the first arrives after about 5 ms, not 10;
  the last gains little.

# Previews, and what limits relay-loss.toml

Previews and [forecasts](forecasts.md) have since been removed. Only the simulated ledger ever called either: CometBFT
publishes a block as soon as it is attested, and cannot say ahead when that will be. Yet they took about 700 lines of the host,
the relay and the wire, which every real ledger's deliveries ran through, and they flattered the simulated figures. What follows
says what they gained, and [`experiments/previews`](../experiments/previews/README.md) has the code.

A relay of the second release that carries from an old simulated ledger to a new one sends a preview that is ignored, times out,
and fetches the delivery whole: a call of 60 KB took 3.5 s, against 1.2 to 1.6 s in the other mixes of old and new. Answering it
with a gap would have saved those 2 s, but kept two messages on the wire for old simulators alone.

## The problem

The first quiet runs of `relay-loss.toml` had a p99 excess near a second in most windows, but not because of the
failures. Calls off their floor ran at 200 to 500 a second, with or without faults, and then jumped by 3,000 to 5,000
in single seconds. Those were whole blocks of the hot route, missed with 5 to 20 ms of slack. One such block is 0.83% of a
window's calls, and the other routes use 0.4%, so one miss fails the window.

A hot block is 1.7 MB. It was encrypted, copied and hashed on its way into the relay, and again into the destination,
all after finality.

## Options

| Option | Verdict |
|---|---|
| Forward first and verify afterwards | Not built. It saves one of several stages, and the relay would carry what it has not checked. |
| More threads for busy relays, smaller segments | Not built. A pipeline is still as slow as its slowest stage. |
| Send the bodies while the block waits for finality | Built. |

A preview is the delivery with zeros for its attestation. The destination fills those in where they lie, so at finality
nothing large is copied or hashed. It is sent only once the block is irreversible, and proves nothing by itself, so R11
and R12 stand. On CometBFT a block is published as soon as it is attested, and previews gain nothing.

Previews also give early warning. A standby that sees none arrive takes the route before the block is final.

## Measured

Time from planned finality to the destination's mempool, traced for each segment. Medians in µs, on 20 ledgers and 40
relays, on a shared machine:

| | Publish is late | To the relay | To the destination | Admission | Whole |
|---|---|---|---|---|---|
| All routes, with previews | 630 | 712 | 315 | 205 | 2,060 |
| Hot route, with previews | 795 | 690 | 1,079 | 276 | 2,878 |
| All routes, after the fixes below | 135 | 759 | 337 | 225 | 1,564 |
| Hot route, after them | 140 | 782 | 542 | 9 | 1,493 |

The trace showed two more costs. Go's timers ring up to a millisecond late on an idle process, and admission walked each
body again, cold, to count its messages. At the full size the medians were 3.0 ms for all routes and 3.1 ms for the hot one.
Waking standbys and gateways 2 ms after the carriers gave 2.5 ms in one run, on a quieter host; it adds 2 ms to every
call's excess, and was not kept.

## What previews left

Windows of `relay-loss.toml` still failed by chance, and no relay could stop that. Its seed puts `port/1` 494 ms after
`port/0`, and finality is 500 ms. So on both legs the hot route's blocks become final just as the other ledger cuts, which
is the worst phase there is: each millisecond of a hop misses 0.5% of blocks. And when jitter lands three blocks' receipts in one
block of `port/0`, they and its new calls need over its 20,000 steps. The floor assumes empty blocks.

`experiments/previews/model.py` gives the share of windows that fail, with the other routes at their measured 0.4%:

| Each hop takes | 0 ms | 1 ms | 2 ms | 3 ms | 15 ms |
|---|---|---|---|---|---|
| 20,000 steps a block | 15% | 21% | 28% | 33% | 77% |
| No limit | 0% | 8% | 16% | 22% | 74% |

Measured: three of six windows met 50 ms in two runs of the full scenario. With 40,000 steps on the ports, the short
scenario's calm, die and pause windows had 27, 37 and 25 ms, with 99.6% or more on floor. `peak.toml`, whose seed draws
another phase, had no such miss in two runs.

My wrong guess was that failover would decide this figure. Before previews, calm windows
failed about as often as those with faults. [Forecasts](forecasts.md) took it from here.

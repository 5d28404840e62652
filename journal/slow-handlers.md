# Slow handlers

**Problem.** 3,000 calls whose handler sleeps 10 ms made one block of 30 s, and every other pair waited for it.

Measured with two ledgers of 1 s blocks on one shared 32-core machine, one run each. An echo call starts every 100 ms for 30 s,
beside the 3,000. Alone, those took 1.6 s at the median and 2.0 s at most; on CometBFT at `99ee7c5`, 4.6 s and 5.0 s.

| | Echo calls, median | Longest | The 3,000 end after |
|---|---|---|---|
| Simulated, `99ee7c5` | 18.1 s | 33.0 s | 33 s |
| Simulated, limited by the clock as the block is made | 1.5 s | 2.0 s | 63 s |
| CometBFT, `99ee7c5` | 21.1 s | 36.1 s | 36 s |
| CometBFT, limits from earlier blocks; the service has never run | 1.7 s | 3.0 s | 64 s |
| The same, after 200 quick calls to that service | 18.1 s | 33.0 s | 33 s |
| That again, with the prevote held | 2.3 s | 3.0 s | |

**Why a limit for each service.** One limit on all queued work would keep the interval, but turns go by pair, so a busy quick
pair would get no more of them than the slow one.

**Why half an interval.** It leaves the rest for other work and for agreement. A slow service's backlog takes twice as long.

**A quick service that turns slow.** A CometBFT proposer cuts its block before anyone runs it. Having it run each block first
would add a whole execution to every hop. A cap on how fast a service's runs may grow would slow every recovery from a backlog, and
do nothing for a service that was already busy. Holding the precommit comes too late: the block is then backed, and is proposed again.
So validators hold the *prevote*, and lose only the overlap of running with voting.

Three ledgers of four validators at 2,500 calls/s, two runs of each design, all side by side on a shared machine:

| The prevote waits for | Slot to attested, mean |
|---|---|
| nothing | 42.0, 41.4 ms |
| the whole run | 48.6, 49.3 ms |
| **the last handler** | 45.2, 45.2 ms |

Releasing it after a sample of quick runs would cost less still, but would miss slow calls that come behind them.

**`Send` handlers.** A batch cannot stop half way, so a call past the limit is refused. A false limit thus costs more than for
queued work, and it takes more evidence. Counting eight slow runs and their total time was not enough: a busy block has eight
runs of 50 µs by chance, and one pause then supplied the time. So each run gives an eighth of the proof at most. The limit is apart from that of queued work, or new calls would starve their own callbacks.

**Held pairs.** They are asked first in a block, so those of a limited service would use up its runs for ever. Up to rules 3 they join its
ready pairs instead, in one rotation, which [starves those](retries.md).

**A handler that never returns.** It cannot be interrupted, so the node names it, and the admin can [skip it](skipping.md).

**A starved machine.** At a load of 130 the audit saw a backlog of quick calls rejected in round after round: the machine's pauses added up to
the tolerated time, and each rejection threw the work away. Slow runs must now also be half of the time that the trial has lasted, so handlers that
pass can at most double a block. That was not enough. At a load of 265, with one validator paused, a single node's refusal
ended two more rounds of a block that already had limits, and the ledger was silent for 20 s where the audit allows 15. So the tolerance was made to grow with the square of the round, and [later of the overruns](bugs/starved-machine-misjudges-handlers.md).
The price is that a faulty proposer of round 1, given a slow service, wastes 3 s where it wasted 0.75, and so does a service that turns slow just as round 0's proposer is absent. Refusing in round 0 alone would have let it waste any time.

**False limits on `Send`.** With 250 ms blocks on busy hosts, two runs of three refused 1,082 and 80 calls of a quick service. The logs showed overruns, and an overrun
had set a limit without the proof above. It now needs that proof, or a run that the watchdog finds still going twice. A slow `Send` of under 100 ms a run is thus named after
eight runs at the earliest.

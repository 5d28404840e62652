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

**Why a limit for each service.** One limit on all queued work would keep the interval, but turns go by pair, so a busy quick
pair would get no more of them than the slow one.

**Why half an interval.** It leaves the rest for other work and for agreement. A slow service's backlog takes twice as long.

**What is not solved.** The last row: a CometBFT proposer cuts its block before anyone runs it, so it cannot know that a quick
service has turned slow. Two answers were not built. A proposer that runs each block first adds an execution to every call's
latency. A cap on how fast a service's runs may grow slows every recovery from a backlog, and does nothing for a service that was
already busy.

**Held pairs.** They are asked first in a block, so those of a limited service would use up its runs for ever. They join its
ready pairs instead, in one rotation.

**A handler that never returns.** It cannot be interrupted, so the node names it. A stack overflow ends the process with no
chance to log, but takes long enough that a warning after 200 ms comes first. An admin's order to skip a call was not built: a
corrected binary resumes the ledger, provided that no node has finished the run, which the logs show.

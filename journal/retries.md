# Retries and a limited service

**Problem.** A held pair's retry uses a run of its service's allowance. That allowance is a count of runs on CometBFT, time on a simulated
ledger, and gas on Cosmos. Asked first, retries use all of it. Put in one rotation with the ready pairs, they use nearly all of it.

**Built.** From rules 4 a limited service's ready pairs go first, and its held pairs get what is left. In one block of four the order is the reverse.
Pairs that had no turn go first in the next block, and so do their routes. The broker only asks whether one more run is allowed, so the one rule
serves all three budgets, and the engines' interface did not change.

**Not built: a quarter of the allowance in every block.** It is exact for a limit of 40 runs. But a limit of one has no quarter, and one retry
can take more than a quarter of the time or gas, so each engine would have had to carry a debt from block to block.

**Which block leads.** `height % 4` would do, until a service runs only in every fourth block, and so meets one order for ever. Multiples of the golden
ratio give a quarter of any such series, with gaps of five blocks at most between those that lead.

**Cost.** While retries could fill a service's allowance, its healthy calls wait for one block in four.

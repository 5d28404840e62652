# Comparing results before a block is decided

## The problem

Validators decided a block and only then signed its result. If a contract was not deterministic, no quorum signed one result, and the ledger had to be restored. One call did that.
Comparing first had been [rejected for its cost](bugs/map-order-passes-tests.md), which nobody had measured.

## The design

A validator already runs a block before it prevotes, and already sums each service's effects. It now tells its siblings one checksum of those, if the block ran any contract but the built-in ones.

- It prevotes for the block once the proposer or a quorum has the same. Otherwise it prevotes for nothing.
- Once two differ, later rounds of that height sum each run apart. If over a third then differ from a node, it makes [suspects](resting.md) of the runs that differ. The pair rests, `doctor` names the call, and the admin can skip it.
- It keeps a decided block's result only once it knows that a quorum shares it. If a quorum has another, it copies the block. If none is settled, it runs the block again for the one that most have.

No block's result changes, so this holds under rules 7. A node of 0.7.0 says nothing of results, and counts as agreeing.

| Option | Why not |
|---|---|
| Only the proposer tells its checksums, for each service | One lying proposer could then have any service rested. A sum for each service also names no call to skip. |
| Always wait for a quorum's | It adds a trip to every block. The proposer starts a trip before the others, so its word comes about as they finish. |
| Compare the block's commitment | It misses nothing, but the prevote would wait for the block to be sealed and hashed. |
| Sum each run apart in every block | A name for each run is 200 bytes, so 4 MB a full block, to spare one round in a dispute. |

## What the simulation found

`FICKLE=lucky` gives the [engine's simulation](engine-simulation.md) 16 services that differ always, in half of their runs, or in one of eight. Every seed has its usual faults and liars. A seed fails if a node exits, two validators sign different results, or another service's call does not settle.
The first design had passed all its tests with real processes.

| Design | Seeds that failed | What was wrong |
|---|---|---|
| A round blames one run, and a suspect is forgotten when it is run again | 52 of 100 | Several such calls in one block kept freeing each other, for ever. A node that was late ran the decided block alone, and signed its own result. |
| A round blames each service's first, and a node waits for a quorum's result | 6 of 100 | A quorum had agreed by chance, and a crash or a later round's trial lost that run. With no crashes or liars, 6 of 400 failed. |
| It also runs the block again | 4 of 200 | Three had a liar. With no crashes or liars 1 of 500 failed, in which nodes counted a result that its teller had just given up. |

I first let silence pass for agreement after the ledger's patience. One seed of 300 then decided a block whose results always differed, across a stalled link. Waiting ten times as long for a proposer that seemed to run
made one seed of 400 miss its limit, since a long hold lengthens every later timeout. The wait is now the patience and three times the node's own trial, and silence is a no. With contracts that always differ, none of 400 seeds fails.

A node whose siblings had stored the block and restarted would have waited for results that nobody remembered. Their signatures now count too, and the usual seeds fail if any node waits in vain.

## What it costs

This is `experiments/turn/hub-at-40.toml`, whose hub has seven validators and a native contract. The builds ran in turn on a shared machine. The third run of each missed its load, because other work took the cores, and is left out.

| In the window at 40 MB/s | Before | After |
|---|---|---|
| Cut to decided, the median node's mean, in ms | 12.1, 12.2 | 15.8, 12.8 |
| Mean latency, in ms | 599, 597 | 607, 601 |
| p99.9, in ms | 930, 920 | 934, 930 |
| The ledgers' CPU a call, in µs | 654, 660 | 685, 656 |

So a block is decided 0.6 to 3.7 ms later, of a turn of 200. Each validator sends 36 bytes to each sibling for a block that runs a contract, also in a set so large that its votes go through a collector. That was not measured.
A call that differs costs its ledger two rounds. A node with another program now exits at its ninth block in a row that differs, and not at its first.

## What is left

A decided block can still find no quorum, and the old way out is kept for that. It takes a proposer on 0.7.0, a validator that lies about its result, or a result that a quorum had by chance and cannot make again, as with a coarse reading of the clock.
No rule can end the second: a quorum of four has only two honest validators for certain, and the third may differ. The last would need each validator to sync the block's writes before it precommits, which would put a second copy of them on every block's path.
A ledger with one validator has nobody to compare with. A run past a block's first 65,536 is never blamed.

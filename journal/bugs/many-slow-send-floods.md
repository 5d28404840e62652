# Floods through many slow Send handlers crowded out a quiet one

An independent tester, a model, flooded eight services whose `Send` handlers took 28 ms. A ninth had 7 of 20 calls saved, where rules 3 saved all. With three floods it had all.

The floods spent the pool before the quiet call's place in the block, so it had only [the run of a rested service](slow-send-flood-starves-a-quiet-service.md), once in as many
blocks as there are slow senders.

A shorter rest alone lets the floods take that run in every block, since those that come late in a block look rested too. So floods now go in rounds (`internal/host/turns.go`). When one run of each fills
a block, those that had it sit out until a block has room or all have had their turn. Each flood then runs in every round, and a service that has missed a whole round is rested.
From rules 4 a pooled limit of zero says that a service sits out. A simulated ledger now also divides the pool among the busy services, as a proposer does, or the first flood would take it all.

The last block of a round is not full, so floods get less: eight of 50 ms have four runs a block where they had five. A lone flood whose single run fills the pool gets every other block, while another slow sender is active.
Quiet services still share one run beyond the pool in each block.

`TestManyFloodsOfSlowSendsLeaveAQuietServiceItsTurn` was an expected failure before. `TestEachFloodOfSlowSendsHasTurnsAndAQuietServiceToo` and `TestR9APooledLimitOfNoRunsAllowsNone` were written with the fix, and
not run without it.

On real processes a second tester, a model, still had only 9 or 10 of 17 quiet calls saved on CometBFT. The rest was always two rounds, though in a round's first block no flood has waited over one. Mending that alone gave
10 and 16. The greater cause was that a proposer's pool holds whole runs, and was spent before its time. No block then counted as full, so there were no rounds, and floods that looked rested took the run beyond the pool.
Each run now counts for its part of the pool. Three runs saved 17, 17 and 16, and the floods fell from 2.7 runs a block to 2.2.

`TestAQuietServiceThatSatOutARoundOfFloodsHasItsRun` and `TestFloodsThatSpentAProposersPoolSitOutTheNextBlock` were each seen to fail without its fix.

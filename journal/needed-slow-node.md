# When a ledger needs its slow node

## The problem

In a trial of `instant` at full size, about 1,000 of 12,780 late calls belonged to members of four validators, while one was being restarted and another was on a host with 55 to 70% stolen. That host's disk was busy 60 to 94% of the time.
The first block after the stop took 1.6 to 1.9 s, and the next ones up to 1 s each.

I first took it for the stolen time. But those blocks are small, and run in milliseconds. Making each sync of one node take 65 ms on average shows the same on one machine, with no time stolen. `experiments/turn/needed.toml` is that trial, and `timeline.patch` has the slow syncs.

## The causes

1. **The slow node was seconds behind before it was needed.** It took three syncs in turn for each block: the watermark, the log, and the next decision. That is as long as the interval, so it never made up a delay. It copies only once it is 16 blocks behind, or slow to run them.
2. **It started a new machine for each of those blocks,** since a decision from a peer ends the last one. The start and the precommit took a sync each. It gave that machine 100 ms before it asked for the decision, which then ended it again.
3. **It was passed over as a proposer, although it was needed to skip its own round.** It stays [late](staying-level.md) for 4 s, which is about as long as a restart takes. Its own round costs it two syncs, and the next one six.

## What changed

| Change | Saves |
|---|---|
| A block that the others attested first is stored while its watermark is synced. The node never signs it, so a crash leaves what copying that block from a peer would. | One sync of three, in each block that a node is behind with. |
| A node starts no machine for a block that over a third have attested, for one patience. It asks for that decision and the next ones at once. | Two syncs and a wait, in each such block. |
| A late or silent proposer is waited for if the validators that sign have no seat to spare. | Four syncs at one height in four, and a second skipped round where the two are neighbours. |

## Figures

Each run of `needed` restarts a drawn node four times. These are the waits for the first block after each stop, on four cores that other work shared.

| Seconds | Before | After |
|---|---|---|
| Seed 3 | 3.2, 2.5, 2.3, 2.2 | 0.4, 0.7, 0.6, 1.0 |
| Seed 5 | 3.0, 2.9, 3.1 | 0.6, 0.4, 0.3 |
| Seed 7, whose first stop is the slow node's own | 5.2, 2.5, 2.4 | **3.8**, 0.6, 0.9 |
| Calls within 2.5 s, for those seeds | 86, 87, 85% | 100, 100, 95% |

Without the second change the waits were 0.4 to 1.3 s in three runs, and 0.9 to 2.4 s in four with more work beside them. Those leave out stops that followed the slow node's own, and the three had no sync before a precommit for nothing. The other changes were not timed apart.
Two more runs of the last build were made at once, at a load average of 180, and had blocks of 7 s. The old build had one such run.

**A slow node that has itself just been restarted** took over 7 s to get level, so a second stop in that time still halts the ledger for 3 to 4 s. While it is needed, a block takes 0.3 to 0.7 s.

## What was not done

- **No sync before a precommit for nothing in round 0.** It makes no lock, so that is safe, and saves one sync of six when a stopped validator's turn is skipped. But that sync is how a new machine learns how long to wait for the next proposer's, and `TestAValidatorWithASlowDiskWaitsForTheProposersSyncs` failed without it.
- **Syncing a decision while the block before is stored.** It would save another sync. But a stopped node could then hold two decided blocks that are not stored, and a restore runs only one.
- **Storing a signed block beside its watermark.** The mark of a signature must outlast the loss of the data, so that order stays.

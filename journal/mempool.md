# One mempool for every engine

## The problem

Admission has to keep gaps, replays and bad proofs out of blocks (R12), tell relays a pending cursor, and let no route
starve another (R9). It has to do so on an engine with reorgs, on one whose blocks are proposed by other validators,
and inside a simulation that has no clock.

## Decisions

These were made by argument. Only what has a number was measured.

**The state says what ran.** Taking transactions for a block removes nothing. After each block, the pool runs every
queue on the new state again, and keeps what still follows. A lost proposal, another validator's block, a reorg and a
dropped transaction are then one case. The alternative, to remove on taking and put back on failure, needs a path for
each. Checking again is cheap, because hashes and verified headers are remembered: everything done under the pool's
lock, with reading the state and waking watchers, was 3.6% of a ledger's CPU at the peak.

**Lapse by blocks, not by time.** A queue is dropped when ten blocks in a row pass it over. During a halt nothing
lapses, which is right, since sending it again would change nothing.

**Turns go by size.** Taking one transaction from each route in turn would give a backlog 1 MiB for each few KiB of a live
route. The next turn goes to the queue that will have had the fewest bytes, and a queue's claim doubles with each block
that passes it over, so large deliveries are not starved either.

**Full is a state of the queue.** Had it been the answer to one delivery that did not fit, any relay could have marked a
route as full, with unverified bytes, and sent its owner to sleep.

## Draining a backlog

Two ledgers with 10,000 steps every 500 ms, 8,000 calls a second on one route, and a cut of 30 s. Of 256,041 calls,
nearly all were waiting when it healed. Outcomes then came at exactly 20,000 a second, the destination's whole capacity,
for eleven seconds running, and the last was in 13.3 s after the heal. Reads of 4 MiB in deliveries of 1 MiB, and room for
two blocks in a route's queue, are enough on loopback.

## What I guessed wrong

I first took any delivery that ends before the cursor for a duplicate. A source restored from a backup forks exactly
there, and would have gone unfrozen until its new history passed the old. Such a delivery is now compared with the link
taken at that segment, which costs a plain replay one read.

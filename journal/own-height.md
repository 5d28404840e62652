# A replicated ledger at its floor

## The problem, and how we knew

On 60 CometBFT ledgers of four validators the peak took 7.5 s at the median and 830 to 950 µs of CPU a call. A model of the
slots alone gave the same latency from one cause: a block was attested only by the next header, so each of a call's three blocks
cost an extra interval. A busy validator spent 21% of its time executing, and 46% in CometBFT's p2p, block database and log. An
idle one took 5% of a core. [cometbft.md](cometbft.md) records that first design.

## The roofline

**Time.** A delivery misses its block if the hop from the source's slot to the destination's mempool is longer than the gap
between their slots. With random phases that happens with chance hop / interval and costs one interval, so each carried hop adds
its own length to the mean. The last block adds its time to attest. The mean excess is therefore about three hops, and 400 ms
allows 130 ms a hop. The least hop is four one-way trips between validators (proposal, prevote, precommit, signature), the syncs
between them, the longer of execution and agreement, and two trips through a relay.

**CPU.** 300 µs a call is 15 cores at 50,000 calls/s. The consortium makes 181 validator-blocks a second, so each millisecond
that a validator spends on a block costs 3.6 µs a call. The 240 validators' idle 5% was 240 µs a call by itself. No tuning of the
block path could have met the goal while that gossip polled.

**Bytes.** A call has about 750 bytes of transactions. Each must reach four validators: three copies on the wire and four on disk.
The first design sent each 13.5 times at 80 ms and wrote it to CometBFT's log, then to its block database, then to the store.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Keep CometBFT's reactors, and sign after `Commit` | A prototype: 128 ms from slot to attested, and a call in 1.66 s against 4.6 | Right about signing. It left the idle cost, the copies, and replay on restart. |
| A quick empty block after each full one | The same prototype: 144 ms nearby, but 2,973 ms a call against 1,885 at 80 ms | Doubles the blocks, and loses with distance. |
| Vote extensions | Not built | They are signed before the decision, and are not checked when late. |
| CometBFT's state machine alone, agreeing on one hash | 18 ms from slot to attested; `consortium-small.toml` at 51 ms of mean excess and 170 µs on its first run | Chosen. |
| Another consensus library | Not built | CometBFT was a requirement, and its state machine turned out to cost little. |

## What made the chosen design small

I expected to keep CometBFT's stores and add a path for nodes that had copied their state. Reading `consensus/state.go` showed
that the state which it needs can be worked out, if three things are held still:

- **One chain for each validator set.** With no validator updates and equal power, the proposer order repeats every *n* heights.
  A rotation starts a new chain at the next height, so the old set need not stay up for one more block. The step from the first
  design is the same thing: a new chain after the last stored block.
- **One transaction a block, and no app hash.** The results hash is then a constant. Divergence shows in the signatures, in the
  same height and not the next.
- **Vote times that are a function of the height.** CometBFT's block time is then known, a vote is the same whenever it is
  signed, and no clock can stop consensus.

So every start is the same: derive the state from the last commit, and cut CometBFT's log down to the one height. That deleted the
block database, the handshake, block sync and replay. It also ended a known fault, a lock that was lost after block sync because
the log lacked the mark for the height before.

A node that may not sign runs no state machine at all, and takes decisions from its peers. That replaced the list of withheld votes
which the first design had to cast later by hand.

## Time

CometBFT's block time is that of the previous block's votes. After a halt or an idle spell calls were saved at a stale time, and
an empty "refresh" block with its own voting rule only narrowed the hole. Block time is now the proposer's stamp, which the others
check against their clocks, as in proposer-based timestamps. The trap is a block that a quorum has prevoted for and that comes back in
a later round with an old stamp: if unlocked validators refused it, two locked and two unlocked would never agree. So a backed block is
always timely.

That makes one wrong clock a faulty validator, which a dead one would turn into a halt. So nodes swap clock readings, and one that is
outside the others goes by them. The readings are kept against the monotonic clock; otherwise a step of the node's own clock would
have been noticed only at the next message.

## Absent proposers

The driver ends round 0 itself, through the channel on which CometBFT waits for transactions, so a healthy block sets no timer. Whether
a proposer is absent comes from its link and its reports. The prototype used the last two commits, but a height that starts early drops
late precommits, and then a slow validator looks dead for good.

## Wrong guesses

- I planned to feed late nodes through CometBFT's `IngestVerifiedBlock`. It refuses the first block of a chain that starts above
  height 1. Restarting the state machine costs two syncs, and needs no second path.
- I thought that transactions could stay in memory until the store had the block. If all four lose power between the precommits
  and the store, they are locked on a hash that nobody can open. So each is synced before CometBFT sees its block. That is the 3 KB a
  call that the engine still writes.
- The store does not sync its history, so a power cut can lose many attestations, not one. Each stored block therefore carries the
  attestation of the block before it.
- CometBFT writes to a proposal that it is given. The race detector found it in the first run of the tests.

## What it came to

The peak's mean excess was 198, 211 and 140 ms, where the first release had over 5 s. The time goal is met with half of its allowance to spare, and the CPU goal
is not: about 380 µs against 300.

An early build gave 238 µs and 78 ms on one set of 30 machines, so 380 µs on the next set looked like a regression. The early build,
run again on the new set, gave 374 µs and 212 ms. The machines were slower. Only runs that alternate on the same machines compare.
Holding a prevote for slow handlers was the other suspect: two runs with it had 252 and 230 ms of mean excess, and one without had 229.

What is left is flat. A validator spends 29% executing, 13% checking other ledgers' headers, 12% in system calls and 4% in consensus.
About 6.5 cores go whatever the load, which is 130 µs a call at the peak. So the next gain has to come from fewer messages for each block.
Forwarding transactions in batches through one entry node would give that, and has not been tried.

Age is the other miss. In `long-run.toml` an old validator spends 53% executing, 9% prefetching and 8% on checkpoints, and takes 1.6 to 1.7
times the CPU of a young one. Dated keys do no better than own keys, so the key files alone do not explain it. The store's own benchmark
grows by only 5% over 200 million calls. The cause has not been found.

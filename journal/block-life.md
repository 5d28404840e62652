# A block's life: what runs before the slot, and what waits until after it is shown

## The problem

At 7ef977a a call on replicated ledgers was 180 ms over its floor on average, on 30 hosts of four cores. Mean excess is about
three hops, and a hop was mostly work that grew with the block: every validator began to execute at the slot, then stored the
block, then signed it. Around that stood twelve serial syncs.

The roofline for a block, from its slot to its attestation, is four one-way trips between validators, the syncs that safety needs,
and a dozen signatures. On those hosts a trip took 2.5 ms and a sync 2 ms, which gives 14 to 15 ms with two syncs.

## The design

| Before | Now |
|---|---|
| Execute everything at the slot | The next proposer sends its manifest in parts, and every node runs them at once |
| Sync the transactions, then propose and prevote | They are synced while the prevotes travel. The precommit waits for them |
| Five syncs of CometBFT's log, and seven on the proposer | One, before the precommit ([failing-disks.md](failing-disks.md)) |
| Sync the last signature two or three times | Not in round 0 ([fresh-rounds.md](fresh-rounds.md)) |
| Sync the decision, the store and the watermark, then sign | Sync the decision, sign and publish. The other two follow 25 ms later |

So two syncs are serial: the lock and the decision. The transactions' sync is a third that overlaps the first trip.

### When to send a part

A part costs each node a wake-up with cold caches, and holding deliveries back to save CPU ([carriage.md](carriage.md))
wants as few and as late parts as can be. The prototype sent one each time that a third of the wait had gone, up to 14.

The rule now has no fixed beats. The proposer looks at its mempool each time that the wait has halved. It sends a part if the work that
waits is at least 5 ms, and could not wait for the next look even on a machine four times as slow. For a ledger that is busy 2% of the time,
that is one large part about 100 ms before the slot, and a small one for what came since. With a least part of 1 ms, the median block had two parts, and the hottest four.

A part is a manifest like any other, with a mark that more is to come. So collecting, fetching, syncing and the trial of slow handlers
needed no second path. The prototype had a runner beside the trial, a message of its own, and a map of transactions that were written ahead.

Parts may take seven eighths of a block, and none follows a block that was fuller than that. The simulated ledger's bound of three
eighths for queued work would have left a quarter of the hot ledger's work for the slot. A crowded ledger gains little from parts, and
is where the fair sharing of a block matters.

### Why a block may be shown before it is stored

Its transactions and its decision are synced, and execution is deterministic, so a start runs it again. What needed care was everything that
read "the store's height" as "the last block that I signed": a starting node's standing, the refusal of a skip order, `ferry restore`, and the
check for a lone node's lost data. Each now counts the decided block. Readers of the first version found the skip order, and that a
lone node must still sync its watermark first, since it has no peer to stand in for it.

Signing first and then storing at once was the smaller change. It overlaps the store with one trip only, and a hot block takes 30 ms to store.

## The timeline

Medians in ms after the slot, on one of the 30 hosts, with the changes above and before the broker's and the store's own.

| Steps in the block | Parts | Whole execution | Manifest heard | Handlers done | Decided | Executed | Signed | Published |
|---|---|---|---|---|---|---|---|---|
| 1,500 to 4,000 | 2 | 18 | 3.7 | 4.5 | 15.2 | 10.4 | 17.4 | 21.9 |
| 4,000 to 9,000 | 2 | 56 | 3.8 | 4.6 | 16.1 | 22.7 | 24.4 | 32.5 |
| over 9,000 | 4 | 86 | 4.1 | 5.3 | 18.3 | 32.2 | 32.6 | 43.4 |

The handlers were now done within a millisecond of the manifest. What was left of a large block was sealing and the digest of its writes,
which the broker and the store then moved ahead too.

## What each change gains by itself

Each variant differs from the first row in one thing. A run is 45 s of the peak on the 30 hosts, without faults, and all have one seed. The six
ran in order and then in reverse, so each cell has two runs. Every second run had less excess, so the hosts seem to have grown quieter, which favours the second run of the upper rows.

| Variant | Mean excess, ms | Attested, p50 | p99 | CPU a call, µs | Written, KB |
|---|---|---|---|---|---|
| All of the design, with parts from 1 ms | 96, 62 | 22.0, 18.3 | 64, 36 | 371, 346 | 6.4 |
| No parts | 139, 122 | 37.7, 36.8 | 112, 107 | 349, 349 | 6.3 |
| Store before signing | 100, 90 | 30.1, 30.3 | 76, 72 | 362, 359 | 7.2 |
| Parts from 5 ms | 80, 68 | 19.5, 19.0 | 58, 44 | 355, 345 | 6.4 |
| One thread for each process | 90, 78 | 24.2, 23.7 | 68, 49 | 342, 332 | 6.4 |
| Transactions and watermark synced in series | 99, 74 | 18.7, 19.8 | 71, 54 | 347, 356 | 6.4 |

- **Parts** gain about 17 ms a hop and 50 ms of mean excess, for about 3% of the CPU. The prototype's 14 parts had cost 15 to 30%.
- **Showing before storing** gains about 10 ms a hop, 15 ms of mean excess, and 0.7 KB, since the record is then written once, with its attestation.
- **Parts from 5 ms** looked like a gain of 16 ms after the first pass, and I chose it then. The second pass shows no difference. It stays because it sends less.
- **One thread** saves about 5% of the CPU and costs 4 ms a hop, so it lost.
- **Overlapping two more syncs** gains nothing that these runs can show, with syncs of 2 ms. It is for slower disks, where I did not measure it alone.

[The losers](../experiments/block-life) are restated as patches on a later commit than the one that ran.

## Why the CPU is not half

[Performance](../docs/review/performance.md) has the totals: about three quarters of 7ef977a, where the aim was half and the roofline is 95 µs. A validator's profile at the peak:

| | Share |
|---|---|
| Executing blocks: the broker, the app and their reads | 37.5% |
| System calls | 9% |
| Checking headers | 8.7% |
| SHA-256, wherever it is called | 8% |
| Storing | 7% |
| Allocating | 6.4% |
| The scheduler | 5.4% |

No function stands out, and the costliest lines are first touches of a pair's record or a table's slot. Each host runs eight validators, ten relays and two gateways
on four cores, and each works for some milliseconds once a second. So I think that a block finds its caches cold, though these hosts have no counters to prove it. The gains that
are large in a warm benchmark ([broker](broker-speed.md), [store](store-cost.md)) shrink here, and [holding](carriage.md) and [wake-ups](wake-ups.md) gave about a tenth each.
Halving needs fewer distinct lines touched for each call, or fewer machines that run each one. Neither was built.

## Runs on busy machines

With 250 ms blocks, one slow host decides the tail. These are all the runs of `fast-blocks`, in ms. The first group's busiest host slowed down between its rows.

| Hosts | Build | Busiest host | p50 | p99 | Lost slots | Refused |
|---|---|---|---|---|---|---|
| First 30 | 7ef977a | 83, 91, 78% | 717, 707, 661 | 1,529, 1,499, 1,098 | 5 in the last | 0 |
| | 9878453, alternated with it | 69, 81, 66% | 464, 461, 456 | 814, 796, 788 | 1, 1, 0 | 1,082, 80, 0 |
| | With the [fix for those refusals](slow-handlers.md) | 92, 91, 87% | 477, 471, 461 | 942, 929, 864 | 71, 43, 45 | 0 |
| Second 30 | 7ef977a | 90, 91, 89% | 695, 681, 698 | 3,945, 6,235, 2,163 | 209, 228, 152 | 20,682, 12,117, 0 |
| | 5fa6498, alternated with it | 87, 87, 88% | 475, 458, 461 | 1,537, 1,081, 1,574 | 42, 21, 57 | 0 |

I feared that the fix had caused the lost slots. But in each group the same host was the busiest in every such run, and beside it 7ef977a lost four times as many. I did not get to run
the builds before and after the fix side by side, so that is not settled.

The first comparison on one machine ran three scenarios at once, while its host kept its cores waiting for 190 to 1,250 s in all in a run of 120 s. Three runs each:

| | 7ef977a | 9878453 |
|---|---|---|
| Cores kept waiting, s | 1,245, 191, 268 | 1,047, 862, 631 |
| `consortium-small`: mean excess, ms; CPU, µs | 1,042, 154, 144; 390, 260, 264 | 323, 124, 80; 271, 256, 233 |
| `fast-blocks-small`: p50, ms; CPU, µs; refused | 1,198, 446, 460; 809, 629, 652; 13,291, 0, 0 | 625, 474, 452; 600, 597, 554; 625, 0, 0 |
| `one-pair-replicated`: p50, ms; refused | 6,604, 4,468, 4,468; 623,543, 122,560, 112,262 | 4,408, 1,817, 2,861; 427,369, 0, 0 |

The published runs of `consortium` are of 9878453. One more, of 5fa6498 and with no control, had a mean excess of 54 ms and 313 µs a call.

## Wrong guesses, and what failed

- The first rule kept 4 MiB of a block's bytes free for the largest delivery. A ledger with blocks of 2 MiB then never had a part, and the test
  that waits for one timed out. Parts now take half of the bytes, and stop while a transaction waits that needs more.
- Overlapping the transactions' sync first gained less than it should have: the proposal followed its manifest by 4 ms. The goroutine that told the driver was
  started just before a blocking write, and sat behind it. Now the write gets the new goroutine. The two were changed together with the threads' timer slack, so I
  do not know each one's share.
- An event that was queued for a ballot could run after the node had dropped that ballot to copy its peers, and crash it. The seeded simulation found that in
  3 of 340 seeds within minutes. No hand-written test had.
- The first comparison ran on a machine that other work had saturated, and showed parts as twice as slow. Three virtual machines of eight cores then gave the
  same old binary 229, 314 and 349 µs a call. Only the 30 hosts, with their clocks kept within 1 ms, gave figures that repeat.

## Not built

- **Signing the header with the precommit of round 0.** It is safe: a quorum of such signatures has over a third of the validators honest and locked, so no other
  block can be decided. It would save a trip and the decision's sync, about 4.5 ms a hop on these hosts. But a validator could then sign two headers at one height,
  which the watermark, the check for a diverging node and a start's standing all take for a fault.
- **Checking each vote once.** The driver and CometBFT both do. That is 2% of the validators' CPU with 250 ms blocks, and under 1% at the peak. CometBFT takes no
  key of another type, so it would need its vote sets replaced. That was [wrong](large-sets.md#the-memo).

# Blocks on demand

## The problem

A lone call between two idle CometBFT ledgers waited 1.5 s in `quiet.toml`, nearly all of it for slots, and the ledgers made an empty block each second meanwhile. `block_ms` and a block's
capacity were fixed for a ledger's life. The roofline for that call is about 10 ms on one machine: three blocks, each of four trips and two syncs.

## The budget

| Option | Verdict |
|---|---|
| Cut whenever a transaction waits | Not built. A busy ledger would make blocks back to back, and a block costs as much as some 200 calls. |
| A token bucket with no grid | Not built. Two ledgers that become busy together would keep cutting one hop apart, and lose a block on each round trip. A restarted node would also have nothing by which to find its siblings' count. |
| **Slots come on the grid, and eight unused ones are saved** | Chosen. A busy ledger is exactly as before, and voters still keep the pace against a faulty proposer. |

Eight is bounded by the 16 blocks that a node can get whole from its peers. It may now lag by the slots that were saved, or a burst would make it stop answering.

The count of slots is each node's own, and is in no block. A node that starts counts none, and forgives blocks that come before its own slot. One that counts too many is charged for the
time that the others hold its block. So they come to agree from both sides. A node of `31ec329` would hold every early proposal, so slots are saved only under rules 5.

**Not all work may spend a saved slot.** A call that awaits a worker makes a block due at once, and would burn all eight for nothing. Such *chores* get a block an interval after the last, so any other
block serves them. A node with a need of its own names a height in its report. That one field covers rejoining, testimony on old spans, and the archive.

A chore that lasts uses slots as fast as they come. So a ledger with a stalled pair soon has none saved, and its other calls wait as they used to. The broker could name the next
deadline in place of a poll, but not for a handler that is not ready, which may depend on the time.

## What each part gains

Ten ledgers with 1 s blocks and 1.5 calls a second, side by side on a machine with a load average over 100. It is one run of 29 calls each.

| | Median, ms | CPU a call, ms |
|---|---|---|
| Empty blocks | 1,570 | 441 |
| No empty blocks | 859 | 338 |
| And saved slots | 110 | 325 |

On a machine that ran nothing else, `quiet.toml` cut to 22 s had medians of **27, 25 and 28 ms** in its last 12 s, in turns with 1,544, 1,472 and 1,409 for `31ec329`. Relays were still connected to every ledger then.
In the first 10 s, while the new ledgers had saved little, the slowest call took 0.3 to 1.3 s.

A trace of a lone call showed no timer on its way. On a busy machine a block took 21 ms: 2 until the cut, 6 to a quorum's prevotes, 6 to its precommits, 1 to the decision, 3 to sync that, and 3 to
the attestation. A relay added 3. So what is left above the roofline is [the block itself](cheaper-block.md).

## Why holding stays

The plan was to delete the [timetable](carriage.md) with the grid. Nodes now hold nothing while a slot is saved, so I measured what it still gains a busy ledger.

| Network | CPU with holding, against none | How |
|---|---|---|
| 60 ledgers that all call each other, 2 s | **−17%** of the nodes' | Half of the ledgers held, in one run. Their ranges did not overlap. |
| 30 such ledgers | −5%, −2% | Side by side |
| 4 to 10 ledgers around a hub, 200 ms | +1 to +4% in four runs, and −3% in a starved one | Side by side |

So it stays for wide networks, and ends for intervals under 250 ms.

## What assumed a recent block

| Found | Now |
|---|---|
| A node looked for new validator keys only at a block. | One with no seat looks every 2 s while a seat is empty. |
| A listing is complete only once a later block exists. | The gateway sends an empty change, which needs no new request and works on old nodes. |
| The archive takes whole spans. | The first span, and a call that ended ten minutes ago, are chores. Closing a span after every call would cost 64 blocks each. |
| A ledger that is ahead advances by one interval in a late block. | Being ahead is a chore. |
| The alert for a halted ledger. | It needs waiting work, a lost quorum, or twelve minutes. |

A clock that is put right in small steps can still leave a lead. Advancing by at most an interval in each block would end that, but block time would then crawl on a ledger whose blocks are late.

## Changing the pace

The pace is in the registry once an admin has set it, and nodes follow it as they run. Restarting them all at that height would have been less code, but it is a [cold start](cold-starts.md).
A gateway does start afresh, since most of its parts are sized from the pace. Capacity only rises, because a signed batch is never signed again.

The default phase came from the network file, in which a fetched copy could differ. It now comes from the peers in the registry.

## Five blocks a second

`trade-fast.toml` on 32 cores that ran nothing else, before the cheaper block and relays on demand. **It missed its targets** of 500 ms, 2 s and about 8 cores. No call was refused.

| Run | The machine waited for its host, s | Calm median, ms | Calm cores | p99.9, s: calm, cut-off, patching, hung |
|---|---|---|---|---|
| 1 | 102 | 536 | 17.7 | 2.1, 8.8, 1.8, 1.4 |
| 2 | 701 | 2,341 | 17.9 | 6.2, 8.4, 5.4, 3.8 |
| 3 | 131 | 524 | 16.3 | 0.9, 2.7, 2.2, 2.0 |

The tail is a shortage of CPU, and not the faults. At the cut-off a block took 116 to 350 ms from slot to attestation, against 35 in a good calm.

The median follows the time of one hop, from a cut to the next ledger's mempool. A model with random phases gives about 510 ms for a hop of 45 ms, 480 for 35 and 445 for 25. With all hubs
half an interval from their members it gives 420 for 45. Ledgers could learn such phases from their traffic. That is not built.

Every ledger there has work in nearly every slot, so no rule about acks or signs of life would save a block. A small validator's block costs 11 to 14 ms on a busy machine, with about 110 switches of
context, 18 writes and 4 syncs. Its profile is flat: CometBFT 15%, allocation 10%, sockets 9%, executing 9%, syncs 8%, admitting 7%, the scheduler 7%. No place allocates for over 0.5%.
These ran side by side three times, and are in [`experiments/blocks-on-demand`](../experiments/blocks-on-demand):

| Change, by itself | CPU | Why it is not in |
|---|---|---|
| A ledger skips a slot after a thin block | −6, −3, −6% | The median rose by 45 and 16 ms in the two runs that were not starved. |
| The monitor naps for 4 ms | −3, −3, −4% | It has [cost 2 ms a block](wake-ups.md), which is 7 ms of this median, and a light node has only one thread to wait behind a sync. |
| Gateways hold for 15/16 of the time left | 0, −1, −2% | It leaves a late timer a quarter of the margin. |
| Reports go with the next vote | −1, +1, 0% | 6% fewer writes, and no gain. |

None is near the half that the target needs.

## Wrong guesses

- **That a slot which has passed is a saved one.** A ledger that had fallen behind then looked idle, so gateways sent every 2 ms and nodes held nothing, just when CPU was short. A slow block now uses up the slots that
  it lasts. I expected that to explain the cut-off. It took a starved hub from 12.8 batches a block to 6.5 in one run, and from 6.7 to 7.6 in another, since slow round trips already gather them.
- **That the benchmark could replay the budget from the blocks' times alone.** Its count drifted from the nodes', and put 100 ms of excess on the wrong hop. It now corrects itself as a node does.

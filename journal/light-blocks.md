# Light blocks: fewer wake-ups, and less room for garbage

## The problem

Among [300 members](many-members.md), two thirds of the nodes' CPU goes on blocks that are nearly empty. [The last attempt](cheaper-block.md#why-the-targets-are-missed) left a flat profile.
**This one saves a light node about 7%, and meets no further target.** It changes nothing about what is synced before what is signed.

The *light network* below has two hubs and 16 small members, with 160 calls a second in all. A small member's node took 10 to 12 ms a second on a busy machine, for one block.
Its system calls showed about twelve timers for each block, and up to four sleeps in the kernel for each timer. The runtime rounds its wait down to a millisecond and then waits again, and its monitor wakes twice.

## What changed

The shares are of a small node's samples, from one pair of runs side by side. The changes were not run apart, so a share shows only what a change removed directly.

| Change | Spared in each block | Share, % |
|---|---|---|
| A process on one thread gives that thread a millisecond of slack. | The second wait of most timers | |
| Parking rests while a node gets under five deliveries in an interval. They still wait for the release. | Up to six timers | Its goroutine fell from 2.7 to under 0.5, and admitting at once rose by 1.4. |
| A proposer that finds next to nothing looks for a part once more, and not six times. | Five timers in each turn | |
| The history and the book of sightings work when the store does, and the handlers' watchdog ends with the block. | Three timers | |
| **Together** | | The scheduler fell from 11.2 to 7.7, and the monitor from 6.4 to 4.7. The nodes' CPU fell by 7%. |

On one thread, a message that is ready waits for whatever its author does next. So the node now yields after it has signed a block, after it has published one, and when a block's handlers have ended.

These are single runs on 32 cores that ran nothing else. They have all of the above but the last yield.

| | `31ec329` | Without | With |
|---|---|---|---|
| `wide-comet-small`: µs a call | 1,704 | 1,569 | 1,378 |
| Its median ms from slot to attestation, and its p99 latency in s | 9.4, 4.01 | 14.8, 4.74 | 13.1, 4.38 |
| `trade-fast`: cores, and median latency in ms | | 12.7, 505 | 12.2, 500 |
| The light network: µs a call | | 5,847 | **5,905** |

**So the light network showed no gain there.** Like runs on that machine differ by up to a tenth, which is more than most of these gains.

## Room for garbage

A small node of `trade-small` has 20 MB live, much of it payloads, and had room for twice as much garbage. A collection does not scan payloads. So they now earn half their size in room, and scanned bytes still earn twice theirs.
A busy process keeps room for a second of its garbage.

A variant in which payloads earned their whole size took private memory from 12.7 to 10.8 GiB, and CPU from 1,754 µs a call to 1,691, in one run each. I had expected it to cost 1.5%, which those runs could not have shown.

## Against the last release

The two ran in turn on 32 cores, with seeds 84201 to 84203. The new build also had other work, such as the removal of huge pages. `quiet` was cut to 30 s with a window from 18 s, and the others to 22 s with a window from 12 s.
No run refused a call or had a violation. With the first seed, all but the wide network ran with the second thread that is described below.

| | `31ec329` | New | Ratio | Target |
|---|---|---|---|---|
| Seconds that the CPUs waited for their host | 4, 16, 8 | 57, 26, 10 | | |
| `quiet`: cores | 1.42, 1.47, 1.59 | 0.44, 0.40, 0.39 | 0.31, 0.27, 0.25 | 0.25 |
| `trade-small`: µs a call | 2,466, 1,988, 2,172 | 1,885, 1,763, 1,733 | 0.76, 0.89, 0.80 | 0.5 |
| Its private memory, with the load generator, GiB | 16.8, 16.7, 16.8 | 10.3, 10.2, 10.3 | 0.61 | 0.5 |
| `wide-comet-small`: µs a call | 1,633, 1,754, 1,557 | 1,511, 1,269, 1,369 | 0.93, 0.72, 0.88 | 0.5 |
| Its p99 latency, s | 4.01, 4.38, 4.01 | 4.72, 4.63, 4.58 | | No worse |
| `trade-fast`: median latency in ms; cores | | 553, 518; 13.0, 12.1 | | 500; 8 |

So short a cut seems to favour the release on `trade-small`. Cut to 32 s it cost 2,507 µs against 1,729, and at the cut-off of a whole run it has held 30 GiB. The new build's memory at the cut-off was not measured.

## Why the wide network's tail is longer

Sixty ledgers with 2 s blocks cut 31 ms apart. A call between neighbours loses 2 s if one hop takes longer than that, and about 1% of calls do. So p99 stands on an edge: it is 4.0 s when 1.0% miss, and 4.6 s when 1.4% do.
The release attests a block in 9 to 10 ms, and the new build in 12 to 14. Most of the difference is the light node's single thread, on which nothing overlaps a sync or the execution.

## What lost

The first three are in [`experiments/light-blocks`](../experiments/light-blocks).

| Tried | Result |
|---|---|
| A second thread from a block's manifest until it is stored, if the last block ran for 2 ms and the quorum is near | On the idle machine a block took 11.1 ms against 14.2, and p99 was 4.32 s against 4.72, in one disturbed pair whose CPU was 8% lower. In four pairs side by side on the busy machine, nodes cost 4 to 12% more. CPU is the scarcer, so it is left out. |
| Collapsing resident memory into huge pages | Half of one network's nodes had it at a load average of 260, and saved 7% for 3 MB each. On the idle machine four networks gave −1, −1, 0 and +1%, the last two together with the next row. |
| Zeros ahead of the journal | It saved 2% on `wide-comet-small` and 4% on `trade-fast`, and about 1 ms a block. They wrote 36 and 25% more. Zeros written in one piece were cached as one, and were counted as nearly four times the bytes. |
| A keeper remembers where each list ends | Checking the file's size cost half of what reading it did, which left 0.4%. |

| Not built | Gain by estimate | Why not |
|---|---|---|
| Telling the second keeper less often | 3.5% | It takes slack from the detection of a rollback. |
| Syncing the log and the watermark once in several blocks | 3 to 5% | It changes what a start may assume. |
| Remembering that a proposal's signature was checked | 0.4% | It reaches further into CometBFT's state. |

## Wrong guesses

- That a gain which is exact side by side holds on an idle machine. The two halves agreed within 0.2% before huge pages, but a starved machine has colder caches.
- That the journal's growing file explained the slower block, since the release wrote in place. It was half a millisecond of the four.
- That one run at 500 ms met `trade-fast`'s target. Two other seeds gave 518 and 553.

# What a process pays beside its work

## The problem

A profile of `7ef977a` gave 9% of all samples to the Go runtime's monitor thread, 9% to the scheduler and 11% to page faults.
The aim was to remove two thirds of that. **It was missed:** validators save about 8% with blocks of 1 to 3 s, and 13% with
blocks of 250 ms. The monitor's cost fell by two thirds, the scheduler's did not, and the page faults were those of a young heap.

## How it was measured

On six cores of a virtual machine whose load average was 15 to 160, where two runs of one binary differ by more than any gain
here. So each comparison is within one run of `consortium-small.toml`, cut short, or of networks like it with shorter blocks.

- **Side by side,** for CPU: each of a ledger's four validators has another variant, rotated from ledger to ledger. CPU and
  switches of context come from `schedstat`. Two like variants differed by 5% once, so smaller figures are only indications.
- **In turns,** for latency: all processes change their setting every half second, and blocks are grouped by their slot.

## The roofline

A wake-up of the monitor, which does next to nothing, cost 15 to 25 µs. A validator's block needs about 30 wake-ups: six votes,
three signatures, drafts and a proposal, about ten transactions, and its syncs. At four blocks a second that is 120 a second, or
2.5 ms. There were 976 switches a second, and 545 of them were the monitor's. With tuned sockets and slack there were about 500.

## The monitor

Any ordinary system call wakes it. It then naps for 20 µs, fifty times, for as long as a goroutine runs or is in a system call.
So every sync costs up to fifty wake-ups. Go has no setting for this, but Linux has timer slack. Blocks of 250 ms, side by side:

| A validator with | CPU, ms a second | Switches a second | The monitor's |
|---|---|---|---|
| plain sockets to its peers | 60.1 | 976 | 545 |
| tuned sockets | 55.6 | 742 | 321 |
| and 1 ms of slack on all threads | 49.4 | 481 | 121 |
| and 2 ms | 48.1 | 444 | 99 |

In turns, as cores used and the median from slot to attestation in ms:

| Slack of the monitor, and of the others | Two ledgers | Three, with blocks in parts | Eight |
|---|---|---|---|
| 50 µs, 50 µs: the kernel's own | 0.79, 9.0 | 1.41, 17.7 | 2.08, 18.6 |
| 1 ms, 1 ms | 0.67, 8.9 | 1.24, 16.5 | 1.76, 16.2 |
| **1 ms, 50 µs** | | **1.29, 15.6** | **1.85, 16.6** |
| 2 ms, 2 ms | 0.65, 9.8 | | |
| 4 ms, 50 µs | | | 1.84, 18.8 |

Slack on all threads went in first, since one machine showed no harm. On 30 hosts a proposal then came 4 ms after its draft. An
idle thread naps for 3 µs before it steals a goroutine that has just been woken, and that nap had become 1 ms. So now only the
monitor keeps the slack, which gives back a third of the saving. What remains of the risk: while both of a validator's threads are
in system calls or computing, a third goroutine can wait 2 ms for the monitor. Four threads cost 5% more, and were no faster.

| To reach the monitor alone | |
|---|---|
| Write its file in `/proc` | It takes `CAP_SYS_NICE`, so it would help a benchmark and no deployment. Threads that it starts inherit the slack. |
| Execute the binary again | A user's `main` would run twice. |
| libcap's `psx`, which reaches all threads under cgo | It would put a signal handler in C into every such binary. |
| Reset the other threads once, at the start | That starts new ones, and so does the monitor later. |
| **Set all, or inherit, and let a thread reset itself at each use of a socket** | Chosen. It needs no privilege, and mends new threads. |

Only the first was run. A binary that uses cgo gains nothing unless `ferry up` or the packaged units start it.

## The scheduler

Waking a goroutine wakes an idle thread too. One thread for each validator saves that, but then nothing overlaps a sync:

| In turns | Two threads | One |
|---|---|---|
| two ledgers, 100 ms blocks | 0.70, 15.9 | 0.66, 16.1 |
| three ledgers, 250 ms blocks in parts | 1.02, 17.7 | 0.94, 19.5 |
| fifteen, on overloaded cores | 4.43, 55.6 | 4.21, 58.4 |

Latency is the headline, so validators keep two. Both losers are in [`experiments/wake-ups`](../experiments/wake-ups). Writing to
links without a hand-off was not built: one hand-off anywhere in a burst wakes the second thread, and most bursts would keep one.

| Side by side | Before | After |
|---|---|---|
| An idle gateway looks at its load 4 times a second, not 20 | 12.7 ms a second | 11.4 |
| A relay that has four threads keeps to one, as under systemd | 3.4 | 3.1 |

The driver also counted its signing peers after every event, which was 1.4% of a validator's samples. It now does so when they
change. That gain was not measured apart.

## Memory

Faults were 3.7% of a validator's samples in its first minute, and 0.5% in its third. They are the heap's growth, and end with it.

| Side by side, in the third minute | CPU, ms a second | Collector, samples | MiB |
|---|---|---|---|
| as it was | 47.1 | 171 | 188 |
| 32 MiB of headroom, not 128 | 48.5 | 400 | 138 |
| no heap profile | 47.5 | 177 | 182 |
| **huge pages** | 46.7 | 202 | 193 |

In the first minute huge pages cut faults from 630 a second to 15, and saved 3% in two runs. But clearing them cost as much as
the small faults in another, and three times as much in a fourth, most likely where the host had yet to back the memory. So their
gain is 1 to 3%, and the least sure here. A binary in huge pages of the page cache gained 1% or less in validators.

## Together

Side by side with the same commit less these changes, in ms of CPU a second, with the nodes' places swapped for the second run:

| | Without | With |
|---|---|---|
| Validators, blocks of 1 to 3 s | 44.9, 46.4 | 43.7, 40.8 |
| Validators, 250 ms, on overloaded cores | 78.3, 80.0 | 66.8, 70.3 |
| Relays, blocks of 1 to 3 s | 2.57, 2.49 | 2.41, 2.41 |

Gateways on one thread, and `smoke.toml` on simulated ledgers, showed no difference. A hot pair could not be measured.

## What I guessed wrong

- That less headroom would keep allocation in the cache. With many processes on each core it is cold anyway.
- That short scheduler slices for relays and gateways, or `SCHED_BATCH` for the monitor, would help a hop. Neither changed the
  time to attestation, and the slices cost 3% of CPU.
- That one machine would show what slack does to a hop.

## What is left

With 250 ms blocks, of a validator's samples: allocation 7%, sending 6%, the scheduler and poller 9%. A relay's timers are
about half of its wake-ups, by arithmetic. A node's report to its peers, once a block, is an eighth of the messages between nodes.
At the peak on 30 hosts, with slack on all threads, Go's own profile of validators gave 7% to the scheduler, 6% to allocation and 4% to
sockets. Relays spent 14% on collecting, which a `GOGC` of 100 should halve; they are too near their 64 MiB for that.

# A cheaper block

## The problem

At 31ec329 a block with any work cost 32 ms of CPU on four validators, and a call of `trade-small` wrote 106 KB, where its transactions are 55.
A signature waited for three syncs in a row: the transactions, the lock and the decision.

## The design

- One journal takes the transactions, the lock and the decision, so the first two share a sync.
- The store's log quotes payloads from the journal, and finds them by content.
- Deleted payloads, and those of earlier blocks, leave memory.
- A lightly loaded node runs on one thread.

The record of what each of those four gains alone was lost. These are all of them together with [blocks](blocks-on-demand.md) and [relays](relays-on-demand.md) on demand, before the changes
further down. Each cell is one run, in turns, on 32 cores that ran nothing else. The loads were cut short, and the window is the calm one.

| | 31ec329 | New | Ratio | Target |
|---|---|---|---|---|
| `quiet`, cores | 1.34 | 0.38 | 0.28 | 0.25 |
| `trade-small`, µs a call | 2,504 | 1,730 | 0.69 | 0.5 |
| `consortium-small` | 182 | 174 | 0.96 | 0.65 |
| `wide-comet-small` | 1,398 | 1,319 | 0.94 | 0.5 |
| `hub-bytes` at 200 MB/s | 638 | 660 | 1.03 | 1 |
| `one-pair-replicated` | 73 | 87 | **1.19** | 1 |
| `trade-fast`, cores | 7.5 for `trade-small` | 13.2 | 1.75 | 1 |

## The journal writes over its old files

The release overwrote four files in place. The journal appended, and deleted its old files, so the file system had to find space for each payload and then discard it.
In two of three earlier runs `hub-bytes` and `one-pair-replicated` became bound by the disk, with a median of 11 s against 1 s. That never happened again, with or without the fix, so **the cause is inferred**.

| A write and its sync, on ext4 at a load average of 190 | CPU, µs: new space, and old | Time, ms |
|---|---|---|
| 16 KiB | 336, 282 | 1.6, 1.2 |
| 128 KiB | 394, 283 | 1.7, 1.0 |
| 384 KiB | 525, 403 | 1.9, 1.5 |
| 384 KiB past the page cache | 543, 388 | 2.6, 1.8 |

Four writers of 16 MiB files reached 403 MB/s with new files and 570 over old ones, in one short run. Passing by the cache gains nothing at these sizes, so its threshold stays at 1 MiB.

| Problem | Answer |
|---|---|
| A reused file ends with sound frames of its earlier life. | The file's number is added to the salt, so they fail their checksums. |
| A torn last entry used to be known by the file's end. | It is torn if no header of this file follows it. |
| A crash in a rename may leave one file with two names. | A file from before the start is deleted, and never reused. |
| A sibling's read may have the file open as it is written over. | A quote that fails, of a file that has been given up, is "no such block" and no damage. |

The kernel charges a process for a whole folio of the cache when it dirties any of it. So over old files the report's bytes written are up to a tenth above what was written.
A quiet node takes hours to fill a file, and gains nothing. Writing zeros ahead would save it about 2% by estimate, and was not built.

## Quotes that do not pay

About half of the regression of `one-pair-replicated` was the search for quotes: 7.6% of a validator, of which 6.9% was probing. A block had 1,200 large values with nothing to quote, and made a million probes for 20 KB.
The budget charged only for poor quotes, and so never for finding none. Now each probe costs a byte of it, and a block that runs out spares the next three the index too.
A hub of `trade-small` makes 55,000 probes for 880 KB, and is not affected.

## The monitor sleeps for 10 ms

The runtime's monitor was 4 to 6% of a validator and 8 to 10% of a relay or gateway, although it [already had 1 ms of slack](wake-ups.md). A longer sleep had lost before, because goroutines wait behind a sync until the monitor notices.
But what waits is mostly a vote that is ready to be sent. Yielding before the sync sends it, and costs nothing.

Seven networks of two ledgers with 200 ms blocks ran side by side, once for each length of sync, at a load average of 217. A sleeping system call stood in for the sync. Each cell has the nodes' µs a call, and the median ms from slot to attestation.

| Slack, and what comes before a sync | Syncs of 0.7 ms | Syncs of 8 ms |
|---|---|---|
| 1 ms, as before | 1,406; 30.3 | 1,519; 30.0 |
| 1 ms, yield | 1,420; 29.8 | 1,505; 30.7 |
| 1 ms, hand the processor over | 1,385; 29.6 | 1,505; 30.6 |
| 4 ms, yield | 1,420; 28.8 | 1,453; 30.2 |
| 10 ms | 1,309; 26.7 | 1,352; **33.8** |
| **10 ms, yield** | 1,235; 27.9 | 1,352; 30.1 |
| 10 ms, hand the processor over | 1,400; 30.9 | 1,425; 30.1 |

On a real disk it saved 5 and 7% of the nodes of four ledgers like `trade-fast`'s, and 9% of twelve quiet ledgers. The saving is above the monitor's own share, since it also took processors away from short syncs, and woke threads for them.
Handing over is in [`experiments/cheaper-block`](../experiments/cheaper-block). The price is that a node on one thread can be deaf for a sync's length, up to 20 ms.
The bench's workers had been inheriting the slack on all their threads, and no longer do.

## Huge pages came too late

They are turned on after [ten seconds of work](quiet-memory.md), and were asked for only above the heap that had grown by then. On `one-pair-replicated` 3% of a validator's memory had them, against the release's 90%.
Asking for the old heap too gave 19 to 27%, a third fewer faults, and 82 µs against 84 in one run on a starved machine. Collapsing the old pages at once gave 20 to 30%, and no gain that could be seen. They have [since been deleted](cost-of-a-call.md#the-heap).

## One pair is still dearer

After the changes to quotes and the monitor, and with the features that had been added meanwhile, it cost 98 µs against the release's 78. Side by side under a profiler it was 89 against 78. Shares of the release's validators:

| Added since the release | % |
|---|---|
| A checksum of each handler's effects, to name the service when validators differ | 3 |
| Counting calls for the metrics | 1.5 |
| Listing topics in the catalog | 1.4 |
| Writing past the cache, on tmpfs | 1.6 |
| Giving pages back, mostly once as huge pages are turned on | 1.5 |
| Allocating | 1.5 |

A block there also takes 27 ms from slot to attestation, against 16. Listing the topics of the block before was about 6 ms of that by the profile, and came after the slot.
It now comes with the block's first part. That gain was not timed on a quiet machine. [Later changes](cost-of-a-call.md) won back most of the CPU.

## What gained nothing

| Tried side by side | Nodes' CPU |
|---|---|
| A build guided by profiles | 3,498 µs against 3,505. It took six minutes of CPU to build. |
| Encoding a small record without reflection | It was 1% of a light block's profile, and did not show in a run. It stays. |
| Huge pages for the program's text | The kernel already maps it so. |
| Huge pages for a small heap | −3% for 28% more memory, in one run on a stalled disk. |

I expected 5% from the guided build. That it gave none suggests that a light block waits for memory, and not for instructions. These machines have no counters to show it.

## Why the targets are missed

Shares of the validators' samples in %, from `perf` with the kernel's stacks, before the last two changes. The networks were a quarter to a half of the scenarios' size.

| | `quiet` | `trade-fast` | `trade-small` | `wide-comet-small` |
|---|---|---|---|---|
| Executing | 2 | 14 | 25 | 9 |
| The driver and CometBFT, with two syncs | 30 | 26 | 14 | 16 |
| Storing, with two or three more | 5 | 8 | 10 | 4 |
| Taking transactions and votes from siblings | 8 | 15 | 15 | 17 |
| Writing to siblings | 6 | 6 | 5 | 5 |
| Serving gateways, relays and other members | 18 | 9 | 11 | 20 |
| The scheduler and its monitor | 16 | 11 | 10 | 14 |
| Collecting | 5 | 3 | 3 | 6 |
| *Across those:* signatures | 8 | 10 | 6 | 13 |
| SHA-256 | 1 | 5 | 10 | 2 |
| Syncs | 8 | 7 | 5 | 5 |
| Allocating | 6 | 8 | 6 | 6 |

The roofline of `trade-small` is about 500 µs a call by estimate: 275 for its bytes at the price that `hub-bytes` pays, 140 for the app and the broker, and 130 for blocks and routes' blocks. `trade-fast` has five times the last.

A light block costs a validator about 6 ms, where a bare model of three phases costs 1.5 to 2.6. A trace of a small member's node showed some 45 wake-ups for each block.
About 12 are timers that find little to do: five for held deliveries, three for the driver, and one each for the handlers' watchdog, the history and the relays' roll. By estimate they are 4% together.

| Not built | Gain, by the profiles | Why not |
|---|---|---|
| Syncing the log and the watermark once in several blocks | 5 to 7% of a light block, and half of its flushes | A start would run several blocks again. Every rule that takes the store to be at most one block behind the signatures would change. |
| Quoting results from the history | 4 KB a call, which would just meet the 70 | A damaged or forgotten block of the history would then keep the store from opening. |
| One hash for a transaction's name and its signature | 2% of `trade-small` | It changes what validators agree on. |
| Asking for the thread's number once a block, and not for each handler | 1.7% of `consortium-small` | A handler could be timed by another thread's clock. |
| Looking for keys less often, and growing stacks ahead | 0.7% each | Too little. |

All of those together are under a sixth. The rest of a light block is three phases of cold code, and of a route's block three signatures that each validator must check.
Halving takes fewer blocks or fewer validators for each call, and so a longer wait or a weaker promise.

[A later entry](light-blocks.md) removes most of those timers, and has newer figures.

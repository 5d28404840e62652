# Blocks of 200,000 steps

## The problem

In `one-pair.toml` the source saves 100,000 calls and settles as many in each block, and must execute and sync it within
a finality of 500 ms. It took 830 ms of CPU to execute, so about a quarter of the calls were on their floor, and the
ledger reached 2.7 GiB.

All figures are from six cores of a 32-core AMD EPYC virtual machine whose other cores were busy. Three things about it
explain most of the profile:

| | |
|---|---|
| A load from memory | 150 to 290 ns if the next step depends on it, and 11 to 16 ns among independent ones |
| Fresh pages | 0.55 ms a MiB |
| Writing and syncing 70 MiB | 56 to 249 ms through the page cache, six times of ten over 180; 46 to 111 ms with `O_DIRECT` |

## What was kept

Nothing here changes a stored byte or a block's writes, which CometBFT validators compare and replay. That ruled out the
most obvious saving, keeping a run of a pair's call records under one key.

Each row is one run, on top of those above it. The share is of the steady window.

| Change | On floor | Largest ledger, MiB | Why |
|---|---|---|---|
| None | 24% | 2,759 | |
| Look keys up in groups; generations of two blocks or more; the collector's headroom follows the heap | 64% | 1,060 | A generation was one block, so bodies and unsettled calls went to Pebble and were read back. |
| Large kinds of key in tables of their own; Merkle trees on several threads; look-ups on one | 74% | 1,197 | Keys that rise overlap nothing. Execution fell to 430 ms. |
| Apply transactions as they arrive | 92%, 89% | 979, 971 | The thread was idle before each cut. |
| Settle as they arrive; write large frames with `O_DIRECT` | 95%, 93% | 951, 965 | The log's write had taken 30 to 355 ms, and its sync 20 to 50. |
| Seal without copying bodies; let the heap's goal fall slowly | 95% | 848 | Each cut had faulted in about 55 MiB that the runtime had just given back. |
| Preview 28 MiB of a route's block, not 8 | see below | | The rest of the block took up to 100 ms after finality. |

Then alternating with the build from before these changes, which by then held blocks for forecast deliveries:

| | On floor | p99 excess, s | Ledgers' µs a call | Largest ledger, MiB |
|---|---|---|---|---|
| Before | 72.0%, 67.2%, 68.7% | 2.3, 3.1, 3.1 | 19.6, 19.0, 18.5 | 2,370, 2,474, 2,211 |
| After | 96.4%, 96.6%, 99.95% | 0.7, 1.2, 0.4 | 13.8, 14.8, 12.4 | 1,050, 867, 957 |
| After, two later runs | 96.5%, 99.97% | 0.7, 0.4 | 15.6, 15.3 | 978, 895 |
| Before, keys in no order | 64.4% | 2.5 | 19.4 | 2,448 |
| After, keys in no order | 97.7%, 97.8% | 1.2, 1.0 | 16.1, 15.4 | 1,001, 962 |

The harness's keys rise, which flatters the second change. The Go client's are random, so the last two rows multiply each
key's ID by an odd constant.

## Ordinary blocks gain little

Two binaries ran side by side on the loads in `experiments/large-blocks`. These are the ledgers' µs a call.

| Load | Before | After |
|---|---|---|
| `small-stress` | 25.9, 22.7, 22.5 | 24.0, 20.7, 20.9 |
| Its largest ledger, MiB | 587, 733, 716 | 399, 397, 384 |
| `half-peak` for 50 s, with ten times the pairs | 44.8, 38.0 | 43.6, 37.1 |

There the profile is flat. A block's records outgrow a core's 1 MiB cache, and the misses are spread over every function.

Ten times the pairs cost 52.9, 55.1 and 55.2 µs a call in all, against 50.5, 52.3 and 51.7 for `half-peak` beside it:
1.05 to 1.07 times. A killed ledger had recovered 0.09 s after its start with that load, and after 0.8 and 1.4 s with
one pair.

With 100 validators, checking headers is 52% of a ledger's CPU. The store has no part in that; see
[signatures](signatures.md).

## What lost

| Idea | Result |
|---|---|
| Read a batch's keys from Pebble on several threads | 8.1 s of CPU in 29 s, where one thread had used 4.9. The readers contend for each filter's reference count. Working ahead hides the time instead. |
| Work through each delivery as soon as it is applied | Ledgers took 23.8 µs against 25.1 on `small-stress`. But a cancel in a later segment of the same block would come too late, as it often would after a partition. |
| Profile-guided optimisation, from profiles of all roles | 66.0 and 66.5 µs a call against 62.5 and 63.8. |
| Huge pages for the heap | Ledgers took 48.8 µs against 47.0. |
| Sweeping bodies and operations into the cache before parsing them | 24.0 µs against 24.3, which is within the noise. |

## Wrong guesses

- I expected grouped look-ups to take a tenth off the peak's ledgers. They took 3%.
- I took slow commits for slow syncs. The time was in `write`, finding pages.
- A lower `GOGC` looked free, since the heap has few pointers. Collecting was cheap, but the page faults were not.

## What is still weak

- **99% on floor was met in two runs of five.** One missed block is 3.3% of the window. When the two ledgers' cuts cross,
  one block takes two or three blocks' receipts, 300,000 to 400,000 steps. It is then 200 to 400 ms late, which is also the
  p99 excess of the best runs. With `block_steps` doubled, two runs had 99.9%, though one of them missed a block before its window.
- One run of five passed 1 GiB, and a ledger that caught up after a crash reached 1,262 MiB. For most of a block after
  each rotation, the mempool's snapshot keeps a third generation alive.
- CometBFT cannot work ahead, since its proposer fixes a block's contents.

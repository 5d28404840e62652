# What each call and each byte costs

## The problem

With [a cheaper block](cheaper-block.md) and this release's features, three scenarios had become dearer than on 31ec329. A call of `one-pair-replicated` took 98 µs against 78, one of `hub-bytes` 735 against 638,
and one of `consortium-small` 195 against 182. Those were single runs, and the last two compared different machines.

Both programs then ran side by side under `perf`, with the kernel's stacks, at a load average of 50 to 100. The gaps there were +10%, +4% and **−5%**. So `consortium-small` had most likely never become dearer.

## The result

The two programs ran in turns on 32 cores that ran nothing else, with seeds 911, 912 and 913. The loads were cut to 22, 24 and 30 s, with no faults. The new one also has the changes to [light blocks](light-blocks.md).
The machine waited for its host for 371, 42 and 13 s in the release's rounds, and for 41, 13 and 9 s in the new program's. So the release's first figures mean little, and all are above those of a calmer machine further down.

| | 31ec329 | New | Ratio in the last two rounds |
|---|---|---|---|
| `one-pair-replicated`, µs a call | 113, 86, 89 | 95, 92, 92 | **1.07, 1.03** |
| Of that, the gateways | 8.8, 7.1, 7.2 | 8.8, 8.7, 8.8 | |
| `hub-bytes` | 1,124, 828, 776 | 784, 712, 762 | 0.86, 0.98 |
| Of that, the relays | 189, 111, 102 | 60, 55, 66 | |
| `consortium-small` | 242, 228, 221 | 216, 210, 207 | **0.92, 0.94**, against a target of 0.65 |
| Its mean excess, ms | 37, 20, 27 | 41, 31, 44 | |

The new program held about 0.7 of the private memory in each. **One pair is still a little dearer.** On the calmer machine it had been cheaper, at 72 to 78 µs against 79, but those were single runs.

## Each change by itself

The first four are shares of the validators' samples, from a profile before the change and one after. Whole runs vary by more than any of them.

| Change | Scenario | Before, % | After, % |
|---|---|---|---|
| A handler's stopwatch asks for its thread only after a gap of 10 µs. | `one-pair-replicated` | 3.2 | Under 0.1 |
| A block's topics are read from the start of each event. A node lists them twice. | The same | 2.0 | 0.8 |
| Handlers' effects are gathered, and summed 4 KiB at a time. | The same | 2.5 | 1.0 |
| The search for quotes is charged for its index, and so looks in one block of four. | The hub of `hub-bytes` | 3.6 | 0.9 by arithmetic |
| A leaf of 1 KiB or more is hashed where it lies. | The same | 0.9 | Not measured |

**The thread's number** had been left alone, since a handler could be timed by another thread's clock. But only a run of over 500 µs is timed by that clock, and such a run can afford to ask at its end.
If the thread has changed, that one run passes for a pause.

## The heap

I was sure that most of the gap was huge pages. The release had them for 85% of a validator's memory, and the new program for 15%. Advice that comes late finds page tables with live objects in them, and changes nothing there.
`MADV_COLLAPSE` after each collection does reach 87%. **It saved nothing.** Nor did a goal that falls slowly, which was to keep the runtime from giving back pages between two blocks.

Each cell is one run's µs a call, on 32 cores that ran nothing else, with the first four changes above. About 45% of the memory was in huge pages there.

| The heap's rule | `one-pair-replicated`, in turns | `hub-bytes`, in turns | `consortium-small`, side by side |
|---|---|---|---|
| 31ec329 | 79.4 | 677 | 194, in the next run |
| **No huge pages** | 71.5 | 684 | 178.7 |
| A slow goal | 77.7 | | |
| A slow goal, and huge pages | 74.4 | 737 | 179.3 |
| A slow goal, and room for a second of garbage | | 704 | |
| All three | 77.4 | 725 | 179.3 |

Runs in turns differ by about 5% for no reason, so the table shows only that none of these helps. Huge pages are now deleted, and the rest is in [`experiments/cheaper-block`](../experiments/cheaper-block).
Collapsing a heap is paid for once, and these runs lasted half a minute, so a long run might gain a few percent.

**Relays are the exception.** A relay's live heap is about as large as one segment of `hub-bytes`, so it collected for each. Room for a second of garbage took the relays' part from 69 µs to 49 and 51, and that stays.

## Why the excess rose

`hot-stall-comet` had a mean excess of 51 ms against 32. It was not run again. `consortium-small` is a quarter of that network, and three copies of it ran side by side, twice:

| | µs a call | Mean excess, ms | From slot to attestation, ms |
|---|---|---|---|
| 31ec329 | 194; 267 | 27.5; 37.7 | 11.1; 15.6 |
| A light node has one thread | 179; 243 | 35.9; 50.3 | 16.3; 21.7 |
| It keeps two | 194; 263 | 29.6; 40.9 | 13.2; 17.2 |

The second figure of each pair is from a disturbed machine. The time to attestation does not depend on the new floor. So the rise is real, and three quarters of it is the one thread. That buys 8% of the CPU for 6 ms of a wait of 2.4 s, and it stays.

## Where `trade-small`'s bytes go

Every write of a calm run of 36 s was traced in the kernel.

| File | KB a call | What it is |
|---|---|---|
| The journal | 55.6 | Each transaction, once on each validator. |
| The history | 12.9 | By estimate, 6.7 of results and 5.5 of the payloads that workers' verdicts repeat. |
| The log | 5.3 | By estimate, mostly results on their way back. No transaction has those of contracts. |
| The state, and the network's start | 2.6 | |

The first two are 68.5 KB, so the target of 70 leaves no room for a log. The history outlives the journal, and cannot quote it. Meeting the target takes a log that quotes the history or is rebuilt by running blocks again,
or verdicts without their payloads. Each weakens what a damaged node or a worker can count on, so none was built.

## Calls that workers serve

A Go worker sent a request for nearly every run that it answered, and most runs have one call. Now the next request gathers ballots until the one before is answered, for 5 ms at most.
Two ledgers with 1,600 such calls a second on 6,000 pairs ran side by side on a busy machine, with three seeds. The median latency was the same in all.

| µs a call | Gateways | Workers and the load | Validators |
|---|---|---|---|
| Before | 50.6, 47.9, 47.3 | 94, 95, 92 | 196, 199, 196 |
| **Ballots gather** | 41.7, 40.3, 39.8 | 85, 87, 86 | 197, 198, 193 |
| And a request's stack grows while it is shallow | 41.2, 39.4, 38.5 | 84, 86, 81 | 196, 196, 190 |

Growing stacks had been 8% of a starved gateway, but the last row gains too little to keep. What workers add to a validator is spread thinly. Reading inboxes is 4%, and so is asking each waiting pair again.

## Not built

A validator of a source hashes a payload five times: for the transaction's name, its signature, the call's digest, its leaf and the state's digest. One of a destination does so twice.
SHA-256 is 14% of a validator of `one-pair-replicated`, and 25% of the hub of `hub-bytes`.

| Design | Gain, by the profiles | Why not |
|---|---|---|
| Naming a delivery by its heading, whose seal already covers its bytes | 12% of that hub, and under 2% elsewhere | It changes what validators sign. A delivery that does not match its seal would need a second kind of name. |
| Finishing a batch's name from the hash that its signature covers | 1% of `one-pair-replicated` | No format would change, since the one is a prefix of the other. But a node names a batch before it checks it, so that a block never waits for the mempool. |
| A table of our own for the calls that a gateway holds | 9% of a gateway, or 0.6% of the whole | Too little. |
| Counting calls for the metrics as the broker makes them | 1.2% of `one-pair-replicated` | A node that catches up has only the records, so there would be two ways to count. |
| Not reading back each finished span | About 2% of a hub of `trade` | That is when damage is found while other copies remain. |

`consortium-small`'s target is out of reach by such means. Executing is a third of its validators, and only copying and hashing have over 2% there.

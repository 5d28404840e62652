# A hub's turn, apart from its copy

## The problem

At full size a hub's turn took 49 to 78 ms a MB, of which the copy was about half, while its hosts were 40% idle. See [where the time goes](where-the-time-goes.md).
One calm machine does not show that: with a wide bucket, `90d998fa` carried 40 MB/s there with a p99.9 of 0.94 s. `experiments/turn/slow_hub.py` does. It stops each validator for a share of every 4 to 20 ms.
With 60% taken from five validators and 75% from two, the same build carried 27 MB/s, and refused 43,000 calls.

All figures are from 20 cores of a machine on which other work used 4 to 25 more, so single runs differ by a fifth and more. Unlike a hypervisor, the script stops all of a node's threads together.

## What held it up

I expected passes over bytes, and found idle time.

1. **A node had two threads.** `ferry up` and the bench divide a machine's cores among its nodes, with at least two each. A hub's validator needs 0.85 calm cores for 40 MB/s, and 60% stolen leaves it 0.8.
2. **Nothing was run in the first half of each copy,** since parts began half of the wait before the cut. They also ended when the attestation was due, however late that was.
3. **The block after an absent proposer had no parts at all.** With two slow nodes that is two blocks of seven.
4. **Workers' verdicts were all made at the block's end,** after its cut. Their section grew by a quarter at a time.
5. **Once those were mended, a decision waited for the last block to be stored,** by 55 ms of 770. Most of that was the search for quotes.

| Change | Price |
|---|---|
| A node has a thread for each fifth of a core that it uses, and a launcher allows it eight. | With the next row, 5 or 6% more CPU for the ledgers of a calm `hub-at-40`. |
| After a heavy block the parts begin at once, follow closely, and outlast a late attestation. They come from whoever will propose. | A block's time may be 0.8 s before its cut, where it was 0.5. A trial has lasted longer by its cut, so a handler that turns slow is found up to 0.5 s later. |
| Under rules 8, a held pair moves in the part that has its vote, in half of the held pairs' share. A large section of events doubles. | A `Retract` in a later part finds the call decided, as it would in a later block. |
| The store looks for a large block's quotes during its copy. | None found. |

Nothing is voted on or shown any sooner, so the fence's argument is untouched.

## Where the time goes

This is `hub-at-40` on `4989ac69`, which has [shards](shards.md) and a bucket of 200 MB/s, with and without these changes. Each figure is the median node's, as a mean over the blocks of one run. *Slow* is 50% stolen from five validators and 75% from two.

| ms after the cut | Limit | Calm, without | With | Slow, without | With |
|---|---|---|---|---|---|
| All transactions are here | 0.2 | 0.9 | 0.4 | 10 | 4 |
| Handlers are done | 0.2 | 4.6 | 3.2 | 75 | 41 |
| Sealed and hashed | 1 | 9.8 | 7.4 | 94 | 52 |
| Decided | 2 | 14.8 | 9.5 | 160 | 73 |
| The copy begins | 3 | 17.0 | 11.4 | 164 | 77 |
| Copied, and the gate read | 90 | 115 | 106 | 273 | 179 |
| Attested | 90 | 123 | 110 | 317 | 199 |
| Running the block, mostly before its cut | 30 | 65 | 61 | 151 | 168 |
| A block's MB, and the ms to the next | | 8.1, 200 | 8.1, 200 | 7.8, 340 | 8.7, 214 |

The limit counts four trips of 0.2 ms and two syncs of 1 ms. The copy is two requests of 27 ms, and five shards of 1.4 MB through the bucket's link. Running is the app's own 20 µs for 1,224 calls, and one hash of 8 MB.
A slow node is last because it is slower, and the others do not wait for it.

A calm validator of `90d998fa` used 21 ms of CPU a MB: 34% to run blocks, half of that in the app; 18% for the copy; 18% to receive and forward transactions; 9% to write the journal and the store; 5% to read spans back; and 3% to collect garbage.
SHA-256 was 14% over all of those, and copying bytes 8%. No pass that could be left out had over 4%.

## What each change gains

| `hub-at-40`, slow, seeds 21 to 23 in turns | Without | With |
|---|---|---|
| Median, s | 8.4, 5.4, 5.7 | 0.76, 0.76, 0.79 |
| p99.9, s | 13.3, 14.3, 15.0 | 1.3, 1.4, 1.5 |
| MB/s carried | 23, 26, 27 | 40, 40, 40 |
| The ledgers' CPU a call, µs | 824, 737, 744 | 711, 708, 715 |
| Calm, seeds 41 and 42: p99.9, s; CPU | 0.94, 0.95; 646, 654 | 0.92, 0.92; 687, 688 |

Both of the first two changes are needed. With all but the threads, one run carried 23 MB/s, and with all but the parts 30.

`hub-clearing` offers 28 MB/s of small payments, which is about all that a slow hub can then take.

| `hub-clearing`, slow: MB/s; median, s | Without | With | With all but the verdicts in parts | With overlapping turns |
|---|---|---|---|---|
| Seed 31 | 22; 4.3 | 27; 2.0 | 28; 1.1 | 30; 1.6 |
| Other programs' cores | 15 | 13 | 4 | 9 |
| Seed 32, with 21 to 25 such cores | 18; 7.2 | 14; never | 11; never | 21; 4.5 |

In the middle two runs of seed 32 the decision's sync took 33 and 58 ms, where it takes 5. So that row says more about the disk than the builds.
**The last two changes are not shown to raise the ceiling.** In one pair of runs with 60% stolen, they together had the copy begin 108 ms after the cut and not 131, and the wait for the store fell from 19 ms to 4. The hub carried 20 MB/s with them, and 21 without.

## Overlapping turns

| Design | MB/s, beside the product's | Verdict |
|---|---|---|
| Decide block N+1 during N's copy | `hub-at-40` before shards, 60% stolen: 31 and 36. `hub-clearing`, 60%: 20 and 24. At 50%: the table above. | Lost twice, and won twice. It was built only to find what could be gained, and is unsafe. |
| Cut N+1 whole during that copy, and vote afterwards | `hub-clearing`, 60%: 27.0, 24.8, 26.8 and 25.0, 24.0, 23.4. Medians: 1.2, 3.1, 2.8 s and 3.1, 3.6, 2.7. | Safe, and perhaps a tenth better past the ceiling. That did not seem worth a second way to cut. |

Parts already overlap what is costly, which is to run the block. An overlapped block that is cut at once has no parts, so its votes wait for all of its run. What is left to hide is the votes, 10 to 40 ms.
To make that safe would change what a start and a restore may assume, so it was not modelled.

## What stands in the way

- **One thread runs a block.** It takes 8 ms a MB on a calm core, of which the app has half, and the broker's half has no function over 7%. With 60% stolen that thread was busy 83% of the time at 36 MB/s.
- **For small payments, the copy.** It is about 180 of 310 ms, since a worker's verdict repeats its payload. Pieces are named by their content, so they could be sent before the decision. That is untried.

## A mistake

Parts were to outlast skipped rounds if the node's round was over 0. But the machine asks for its block before it tells of its round, so they were still dropped whenever skipping took over 50 ms. The test had set the round by hand. A timeline showed it.

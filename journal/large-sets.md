# Large sets: what grows with the square of the validators

## The problem

On `large-sets.toml`, with 7 to 16 validators a ledger, `7ef977a` cost 850 to 970 µs a call. The aim was half of that, on the belief that
votes and forwards, which go from all to all, were the cause. **They were not, and the aim was missed.** With four validators a call cost
360 to 425 µs, and 2.3 times the validators make that 830 to 980. Nearly all of the cost is that each validator runs and stores each call.

| A validator's profile, before this work | 7 to 16 validators, 30 hosts | 4, with 250 ms blocks, 30 hosts |
|---|---|---|
| Executing | 29% | 17% |
| Storing, and writing the transactions | 8% | 9% |
| Checking other ledgers' headers | 15% | 19% |
| Reading and writing the links, transactions' bytes included | 8% | 9% |
| The scheduler | 5% | 8% |
| CometBFT's goroutine, and the driver taking messages | 5% | 7% |

The last three rows are all that this work could reach: 18% and 24%. The headers do grow with the square, since each validator checks a
quorum of each source. They belong to [carriage](carriage.md).

## How it was measured

Events were counted with a throwaway patch. CPU is from six cores of a machine whose load average was 60 to 400, where two runs of
one binary differ by more than any gain here. So most figures are rows of a profile as multiples of executing and storing, which
none of this touches, or come from ledgers with and without a change in one run.

Writes between nodes, for one block on one validator, in a network of 24 ledgers:

| Validators, interval | 7, 1 s | 10, 1 s | 16, 3 s |
|---|---|---|---|
| Votes and signatures | 17 | 25 | 42 |
| Drafts and proposals | 3 | 3 | 4 |
| Reports | 6 | 8 | 14 |
| Pings | 0 | 1 | 23 |
| Transactions and their receipts | 22 | 26 | 71 |
| All | 47 | 64 | 153 |

## The roofline

A write costs about 45 µs, and by estimate 70 to 110 with its reading and waking. A signature costs 35 µs alone and about 23 in a batch.

For a block, each of *n* validators must take a proposal, send three messages and take three, and check three quorums less its own
share. At 16 that is 7 messages and 30 checks, or about 1.5 ms. It had 46 messages and, by count of the code's paths, about 70 checks: some 7 ms.
One message to each peer every 1.5 s remains in any design that notices a dead peer.

## What each change gains

| Change | By itself |
|---|---|
| **Clients start on four nodes,** or as many as include a sound one. Only a node with clients forwards. | With the next: writes fell from 153 to 125 at 16, from 64 to 57 at 10, and not at all at 7. Under overload, later runs had 139 to 150 at 16. |
| **No pings on the lane for transactions.** It ends with the other lane, or by TCP. | 7 writes a block at 16, and 19 in a narrow network. It would have been more once few nodes forward. |
| **Each vote is checked once.** The driver, CometBFT's vote set and the next block's commit share keys that remember. | A quorum of 16 takes 445 µs, not 800. CometBFT's goroutine fell from 11.4 to 6.5 for each 100 of executing and storing, or 2% of a validator. |
| **Piles.** A link's reader keeps usual votes unchecked, and wakes the driver for a quorum. | That quorum takes 340 µs as a batch, and the other third is never checked. The driver's row fell from 18.8 to 16.3, or 1%, in one run each. With four validators it did not move. |
| **A collector,** from 25 validators | Below. |
| **A request lists what its sender has.** Each peer used to answer with every vote and proposal of every round. | Not measured. By arithmetic, one wave of requests in a stalled set of 16 was 7,680 messages for each round so far. Now it brings only what is lacking. |

With four validators and 250 ms blocks, the memo and the piles together took CometBFT's goroutine from 26 to 17, and the whole from 334 to 326.
On the 30 hosts they took `large-sets` from 704 and 707 µs to 696 and 696, and the median attestation from 27.6 and 29.3 ms to 27.6 and 26.3.

Against `7ef977a`, alternated on the six cores, with everything else that has changed since:

| CPU a call, µs | `7ef977a` | Now |
|---|---|---|
| Five ledgers of 7 to 16 among 19 simulated ones | 205, 214 | 163, 176 |
| Six ledgers of four, with 250 ms blocks | 437, 590 | 374, 477 |

### The memo

An earlier entry said that this needed CometBFT's vote sets replaced, since it takes no key of another type. That holds only for the sets
that it hashes. A height's vote set and the last block's validators are exported fields that it does not hash, so they get keys of
another type at each height. I chose a memo over keys that accept anything, because a memo cannot change an answer.

### The collector

The proposer offers to collect, in the write that has its proposal. Validators then send their votes and signatures to it alone, and it
passes on a quorum of each as ordinary messages. So no rule and no format changed, and a node of `7ef977a` that ignores the offer still
hears everything. It offers only if a quorum has echoed a probe within 5 ms, so never across continents or among old nodes.

The proposer was chosen because it has just shown that it is alive, and can waste its turn anyway. A validator that hears nothing
for 50 ms sends to all, and so does one that sees any unusual vote. A dead or lying collector costs that wait, and then at worst the usual repair.

| Two ledgers in one run, with 1 s blocks and little load | Writes a block, with and without | CPU a block, ms |
|---|---|---|
| 16 validators | 30, 63 | 19.7, 22.0 |
| 31 validators | 49, 119 | 20.3, 24.3 |

For these runs the wait was 200 ms and there was no probe, since the busy machine would have defeated both. On the 30 hosts, with sets of 7 to 16,
collecting took 696 and 696 µs to 678 and 689, and the median attestation from 27.6 and 26.3 ms to 30.9 and 31.8.

So at those sizes it buys 2% with 3 to 5 ms a hop, and lost. It starts at 25, where by interpolation each validator saves about as many
milliseconds as the block loses. A real ledger of 25 lost no slot with one validator killed and one paused. The simulation lowers the size to 7.
In 500 seeds it had 3,085 collectors, of which 81 died and 86 lied.

## What lost

| Option | Verdict |
|---|---|
| [Forward at once only to the proposer](../experiments/large-sets), and to the rest within 20 ms | Built. Two thirds of a gateway's nine batches come in a block's last 20 ms. Side by side, writes fell from 102 to 85 a second with 5 sources, and from 127 and 132 to 119 and 108 with 29. CPU changed by +1 to −4%, which is too little for a timer on a block's path. |
| Pass on the attestation, not the signatures | Not built. A node that has not yet decided would take it for a later block, and stop its machine. |
| Let a signature stand for the report that follows it | Not built. It is a fifth of an empty block's writes but by estimate 3% of a light one's CPU, and changes what a node's standing rests on. |
| Take prevotes on their link's word, unchecked | Not built. A lock must be shown to others, so one bad signature could stall a height. |

## Wrong guesses

- **That messages were the cost.** A validator's block costs tens of milliseconds, and all its votes a few.
- **That one probe when a link opens would do.** Links open while every node is starting, and a turn comes once in 48 s, so the set of 16 never collected. Probes now repeat, ever less often.
- **That fewer writes would save their share of CPU.** A sixth fewer saved a fiftieth. I think that most of them had shared a wake-up.

## What is left

An empty block costs each of four validators about 5 ms on this machine: 30% in the scheduler and the runtime's monitor, 14% in CometBFT's goroutine, and 13% on
the links. Nothing in it stands out but the second thread, which [was tried](wake-ups.md). Reports and pings still go from all to all, and are most of a collected set's writes.

Two ledgers of 64 did not start within three minutes on the six cores. [They do now.](bugs/large-sets-do-not-start.md)

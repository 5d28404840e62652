# Who eases the pace, and how soon

## The problem

A node [lengthened the gap](pace.md#what-tells-that-a-machine-is-full) before its own blocks while its threads waited for a core: by a quarter with each block, and back by a sixteenth.
A slow call waits four or five gaps, so any time at 500 ms puts p99.9 over 2 s. Two traces showed that this happened where it gained nothing.

- **On [75 hosts](where-the-time-goes.md), in calm,** 14% of the nodes waited that long, on hosts whose time was stolen. So 51% of the ledgers had such a node, and 19% of the hubs' and members' gaps were eased.
  The typical ledger's slowest turn had a gap of 306 ms and its quickest 175: the siblings spent the slots that the slow node had passed, so not even blocks were saved.
- **On 32 cores,** the slowest calls of `instant-small`'s patching and hung windows were not at the faults. They came when 40 nodes started or woke at once, and were made of gaps of 400 to 500 ms on every ledger.
  That rush lasts two or three seconds, and the gaps took five more to come back. `experiments/pace/slowest.py` prints such traces.

## Options

The first column is the share of ledgers that would have eased in that calm, from each node's mean wait and its host's idle time.

| Signal | Ledgers | Verdict |
|---|---|---|
| The proposer's own wait | 51% | As it was. |
| The same, only while its host is under a fifth idle | 42% | A host that is half stolen is not idle. Not built. |
| **The wait that a quorum has at least** | 0.3% | Chosen. A ledger does without a few slow nodes. The wait rides on the report that follows each block, and a node of the last release counts as having none. |

At the cut-off those shares were 73%, 19% and 4%.

By one trial's cores in calm and at the cut-off, a block's fixed price is about 14 ms a validator on a full machine, and a step costs about 0.1. A hub's block has about 340 steps in calm, so easing the three hubs saves under one core of 32, and delays nearly every call.
So **a gap grows only until its block is full.**

## Trials

Each row is one trial on 32 cores of `instant-small` cut to 58 s, with its faults before its cut-off. `experiments/pace/easing.patch` has the scenario and the switch.
**The machine's host withheld 6 to 12% of its time in all of them,** and a fifth trial, of the former rule, lost 30% and is left out. Times are in ms.

| Rule | Calm median | p99.9 in calm | Patching | Hung | Cut-off | Refused | Stolen, s |
|---|---|---|---|---|---|---|---|
| The former | 814 | 1,465 | 2,832 | 2,470 | 3,277 | None | 238 |
| A quorum's wait, growth by a sixteenth, full at 150 steps | 758 | 1,375 | 1,817 | 1,843 | Never | 2,638 | 198 |
| No easing | 820 | 1,484 | 2,171 | 1,867 | Never | 136 | 185 |
| No easing | 1,457 | 4,413 | 3,360 | 2,010 | 11,203 | 131 | 249 |

The second rule won three windows and lost the cut-off, as badly as no easing at all. I had guessed that a ramp of 3 s left time for slow growth, and that members' blocks were full by then.
But their median gap stayed at 233 ms, the machine had 7% idle where the former rule left 12, and the hubs' blocks grew on each other. A cut-off needs every core that easing can free, and soon.

So the growth now follows the size of the shortage: a third of the share by which the wait is too long, and a quarter at most. The gap comes back by an eighth, and a block is full at 300 steps, which only hubs reach.
The three parts were not timed apart.

## The result

These are whole trials of `instant-small` on 32 cores, in turns, after a short one to warm the machine. `e230aef6` also has the other changes since `9000d3d1`, to blocks, workers and grants, so the gain is not easing's alone.
Each build ran under its own bench. None broke a promise.

| Build | Seed | Calm median | p99.9 in calm | Cut-off | Patching | Hung | Refused | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| `9000d3d1` | 7121 | 718 | 1,541 | 7,991 | 1,810 | 2,090 | 119 | 36 |
| `e230aef6` | 7121 | 660 | 1,094 | 2,044 | 1,693 | 2,010 | None | 42 |
| `9000d3d1` | 7122 | 639 | 1,097 | 2,202 | 1,925 | 2,144 | None | 14 |
| `e230aef6` | 7122 | 647 | 1,095 | 1,959 | 1,492 | 1,638 | None | 25 |
| `e230aef6`, first on a fresh machine | 7123 | 825 | 1,588 | Never | 2,139 | 1,929 | 312, and 15 expired or stalled | 153 |
| `9000d3d1` | 7123 | 640 | 1,035 | 2,209 | 1,888 | 1,979 | None | 20 |

The later build won two pairs and lost the third, in which the host disturbed it alone. There `hub-0`'s blocks grew to 2.8 s under the manifest, as they do when the machine is full.
The former rule carried a cut-off with more stolen, in one short trial above, and failed others with 28 to 234 s. **So these trials do not show which rule holds a disturbed cut-off better.**

With seeds 7122 and 7123 a fault drew both gateways of one small member, whose calls the bench then leaves out, in both builds.

| Miss | Roofline | What is between them |
|---|---|---|
| Median in calm, 600 | About 570 | Gaps were 200 ms up to their p90, so easing is no part of it. A block takes 105 ms from its cut to its attestation, where the floor is 83, and each ms counts three times. |
| At the cut-off, 1,500 | About 900 with cores to spare | The machine has 14% idle with members' gaps at up to 500 ms, and a hub's block takes 300 ms. Only cheaper calls can close that. |
| Patching, 1,500 | About 1,100: calm, and one lost slot | The slowest calls are sent from 73 to 76 s, while 40 nodes start. Gaps are then 500 ms, and a few of 650. |
| Hung, 1,500 | About 1,400 | The slowest are not sent when the nodes hang, but at 108 s, when all 40 wake and copy. A few gaps are then 750 ms, which is more than easing makes. |

Those longest gaps were not traced. The likely cause is the turn of a node that has just come back, and is the busiest on the machine. Its siblings could pass it over for its first turns, as they do one that is absent. That was not built.

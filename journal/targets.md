# The targets that are missed, and why

[The earlier figures](earlier-figures.md) are from be8fa7a. This entry sets each miss beside its roofline, and says where the designs are.
Ratios are to 7ef977a, alternated on the same machines and seeds.

## CPU

| Scenario | Target | Now | Roofline, µs a call | Designs, with each one's gain |
|---|---|---|---|---|
| `consortium` | 0.5 | 0.68, 0.72, 0.76 | 95, against 315 | [block-life](block-life.md), [broker-speed](broker-speed.md), [call-runs](call-runs.md), [store-cost](store-cost.md), [wake-ups](wake-ups.md) |
| `fast-blocks` | 0.5 | 0.67, 0.68, 0.68 | About 210, against 755 | The same, and [carriage](carriage.md) |
| `large-sets` | 0.5 | 0.65, 0.70, 0.69 | About 270, against 645 | [large-sets](large-sets.md) |
| `wide-comet` | 600 µs | 913 to 1,034 | About 280 | [route-blocks](route-blocks.md) |
| `growth` | 220 µs | 256 to 259 | About 90 | [route-blocks](route-blocks.md) |
| The three small ones | 0.5 | 0.73, 0.69 and 0.54 | | The same |

The peak's roofline is 55 µs for a call on all its validators, 36 for routes' blocks and 5 for validators' blocks. The others are estimates that scale those three
by the counts of blocks, routes and signatures. They are for warm caches.

A validator's profile on one of the hosts. The rows overlap, and the first three columns are from builds an hour before the last.

| Share, % | `consortium` | `fast-blocks` | `wide-comet` | `growth` |
|---|---|---|---|---|
| Executing blocks | 36 | 19 | 18 | 42 |
| Checking headers | 8 | 21 | 21 | 10 |
| System calls | 8 | 12 | 12 | 9 |
| Allocating | 7 | 9 | 9 | 6 |
| Storing | 6 | 6 | 7 | 8 |
| Copying memory | 10 | 4 | 5 | 9 |

No row could make up the miss short of all but vanishing, except executing in `growth`, which would have to lose two fifths. `fast-blocks` must lose a quarter of what it
now costs, and headers are less than that. Every destination validator is to check each one, and every validator to run each call. So what is left is many changes of 1 to 3%, each of them below what one
run can show. The day's work took the peak from 0.78 to 0.72.

Two things make these hosts dearer than the rooflines. A call costs a fifth less in a run's last window than in its first, which the dead validators explain only in small part; I think that young heaps
are the rest. And in `wide-comet` the hosts' own tunnels took 38 cores beside Ferry's 51, so there a packet costs about twice what a profile shows.

## The rest

| Miss | What is known |
|---|---|
| 6.5 KB written, against 5 | Merging eight blocks' writes would give 4.9 KB, but a node that was down for 20 s would then copy the whole state. See [bytes-written](bytes-written.md). |
| `host-crash`: one window of 129 ms, and refusals | The draw took two validators each from eight ledgers, the hot source among them. Nearly all refusals were by full gateways. The floor for such a ledger is the outage itself. |
| Old over young 1.11, against 1.1 | See [expired-keys](expired-keys.md). |
| One pair at 100,000/s | With `block_steps` doubled, its saves and callbacks take half of each block, and it settled 95,000 to 99,000 a second. A further run, profiled and beside other work, refused 5.3%, all at a pair's limit of 262,144 unsettled calls. That bounds the rate at 100,000/s once a call takes 2.6 s, and a block took 135 ms to attest. Validators spent 48% executing, 21% in SHA-256, 12% admitting and 7% storing. [large-blocks](large-blocks.md) has the design. |
| `wide-comet` refuses, mostly outside its windows | Probably at its start: no route is held until it has had two deliveries, so every header is then checked alone. See [route-blocks](route-blocks.md). |
| Saved calls up to 23 s late under overload, against 10 | A pause and an overload look alike for 4 to 8 s. See [refusing-early](refusing-early.md). |
| A few refusals of load that is carried: 46 of 20 million at 400,000/s, and 10 in one simulated `peak` | The first were limits for a peer that fell behind for a moment. The second were not traced. The rule that keeps an overload short is the likely cause of both. |

## Runs that are not on the page

- The first power cut at the peak took three neighbouring hosts, and so the quorum of several ledgers, for 20 s. With 6% of the load missing through a slip in its set-up, it refused 63,652 calls, had calls
  30 s late and no violation. The published run took hosts ten apart.
- Seed 22 of a shortened `large-sets` had a mean excess of 182 to 195 ms in three builds, where seed 21 had 86 to 88. I put that down to the hot pair's phases, and did not confirm it.
- The run with validators at three sites was to follow `growth`, and was lost when that took nine minutes to run and check.
- On 13 real machines an earlier build's audit saved 1,331,141 calls through 13 power losses, with no promise broken.

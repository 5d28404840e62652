# The pace of a busy ledger

## The problem

Under load, nine tenths of a call's time was spent waiting for a block's slot. A call takes three blocks, so its p99.9 is three or four intervals and the work between them.
The target for `instant-small` is a median of 0.6 s, and a p99.9 of 1.1 s in calm and 1.5 s in every window. A new ledger had blocks of 500 ms.

Faster blocks alone made the cut-off far worse: p99.9 was 9 to 12 s at 250 ms. Each further block a second, on every ledger, costs that network about 2.4 cores, and the machine was full.

All trials here ran on 32 cores of an AMD EPYC that ran nothing else, one trial to a row. *Stolen* is the CPU seconds for which that machine waited for its host, and over 50 spoils a trial. Times are in ms.

## The roofline

With off-site blocks, a block takes 100 ms from its cut to its attestation. Agreeing is 28 of that. The other 72 are two requests to the archive in turn, since [the gate is read only after the copy has landed](../docs/internals/stale-data.md#the-fence).
A hop, from a cut to the next ledger's proposer, is then 125 to 150 ms.

With unrelated phases a call waits half an interval at each of three cuts. So its median is one and a half intervals, two hops and an attestation: about 680 ms at 200, and 600 at 150.
A machine of 32 cores has no room for 150 on 169 validators. Each ms off the archive's step would take three off a call.

## Phases, holds and other paces

These trials were cut to 34 s, with a calm and a cut-off. Cores are in calm, without the load and the archive's server.

| Blocks | Holds deliveries | Calm median | Calm p99.9 | Cut-off p99.9 | Cores | Stolen |
|---|---|---|---|---|---|---|
| 250 | Yes | 2,469 | 4,714 | Never | 18.5 | 99 in both |
| 250 | No | 855 | 1,563 | 12,084 | 17.0 | |
| 250, with a gap of six times the time to agree | No | 818 | 1,257 | 9,222 | 15.7 | 2 |
| 200, with the same | No | 777 | 1,306 | 11,203 | 17.8 | 3 |
| 250, hubs opposite members | Yes | 1,046 | 1,654 | 11,029 | 15.9 | 19 |
| 300, hubs opposite members | Yes | 1,171 | 1,715 | 9,428 | 15.1 | 28 in both |
| 150, with a gap of ten times the time to agree | No | 1,068 | 1,922 | 10,944 | 20.5 | |
| 125 for hubs, and 300 for the rest | No | 1,009 | 1,665 | 15,145 | 17.3 | 100 |

- **Opposite phases lost.** They pay only if a hop takes under half an interval, and otherwise cost a third interval on every round trip. They had won with no archive. On one machine they also make all members cut at once, which added 20 to 40 ms to a block. The phases stay spread.
- **Holding deliveries showed no gain at 250 ms:** 15.9 cores with it, and 15.7 without, in the two undisturbed trials. It ties cuts to a grid that relays predict, so it now ends under 500 ms.
  The code stays, since [a wide network with slow blocks](blocks-on-demand.md#why-holding-stays) saves a sixth of its nodes' CPU by it. The gateway's hold stays too. It follows the cuts that its node names, so it needs no grid.
- **The time to agree was the wrong signal,** and its gap never came into play. On the full machine agreeing took 10 to 25 ms longer, while the archive's step went from 72 ms to 170, and at the hubs to over 500.

## What tells that a machine is full

| Signal | Verdict |
|---|---|
| The time to agree | Built, and lost as above. |
| The time to attest, over its usual value | Not built. It forgets a long shortage, and takes a far bucket or a lost neighbour for one. |
| The deadlines of the waiting calls | Not built. It would slow the calls that have minutes, and the target counts those too. |
| The machine's pressure, in `/proc/pressure` | Not built. A container sees its host's, and not its own quota. |
| **How long the process's threads wait for a core** | Chosen. It was 150 to 300 µs a turn in calm, and 730 to 1,050 on the full machine. |

Only the proposer acts on it. The budget that voters enforce is unchanged, so no rule or message is new, and a validator of the last release takes such blocks.
Its patience of 400 ms covers the 300 that a gap can add at 200. A node reads the signal only while it has no slots to spare, so a quiet ledger pays nothing for it.

The first form made the gap the interval times the wait over a threshold. These trials were of 46 s, with hung nodes and gateways before the cut-off. Their build also had early offers, and cheaper signatures and uploads.

| Blocks | Threshold, µs | Calm median | Calm p99.9 | Hung p99.9 | Cut-off p99.9 | Members' gap at the cut-off | Stolen |
|---|---|---|---|---|---|---|---|
| 250 | None | 797 | 1,417 | 2,107 | 7,198 | 250 | 52 |
| 250 | 800 | 903 | 1,624 | 2,046 | 6,943 | 281 | 70 |
| 250 | 400 | 1,001 | 1,861 | 2,310 | Never | 431 | 64 |
| 250 | 150 | 949 | 1,689 | 2,023 | 2,767 | 500 | 9 |
| 200 | 400 | 695 | 1,106 | 1,845 | 3,394 | 385 | 10 |
| 167 | 250 | 881 | 1,661 | 2,148 | 4,900 | 500 | 89 |

The cut-off wants the whole 500 ms soon, and calm wants no easing at all. No one threshold gives both. So the gap now grows by up to a quarter with each block for as long as the wait is over a threshold, and the default is 200 ms.

The third row showed an older fault. A ledger that waited for its archive counted that time as rest, and saved slots. It then read no signal, and its gateways stopped gathering calls. That wait is now charged, if work was waiting at its end.
That trial also had 84 violations, whose kind was not recorded. They were most likely those of the next section.

## Whole trials

These had blocks of 200 ms and a threshold of 350 µs, and the build had the first savings in blocks and payloads. **Each misses every target for latency.**

| Seed | Calm median | p99.9 in calm | At the cut-off | While patching | Hung | Refused, expired, stalled | Stolen |
|---|---|---|---|---|---|---|---|
| 71 | 999 | 1,998 | Never | 3,213 | 2,598 | 5,762, 2,478, 1,147 | 202 |
| 72 | 762 | 1,464 | 3,907 | 2,224 | 2,239 | None | 8 |
| 73 | 743 | 1,456 | 4,283 | 2,098 | 2,410 | None | 21 |

- Calm was slower than with the first form, which suggests that short rushes lengthened the gap. The threshold is now 500 µs. Blocks of 160 ms gained nothing: a median of 805, and a p99.9 of 1,568.
- At the cut-off the processes, the load and the archive's server took about 26 of the 32 cores even with gaps of 500 ms. Three such gaps are 1.5 s by themselves, so that target needs cheaper calls, and no pace reaches it.
- Seed 71 had 10 violations, and a short trial with a cut-off of 9,500 calls a second had 27. In each, a worker's call was rolled back as stalled after it had held its pair for under 3 s. No trial without early offers had one.

These trials of 46 s followed, once early offers no longer widened a worker's margin, and with further savings. None had a violation.

| Threshold, µs | Cut-off, calls/s | Calm median | Calm p99.9 | Hung p99.9 | Cut-off p99.9 | Refused, expired, stalled | Stolen |
|---|---|---|---|---|---|---|---|
| 350 | 6,000 | 953 | 1,813 | 2,134 | Never | 729, 0, 0 | 9 |
| 500 | 6,000 | 686 | 1,106 | 2,024 | 2,525 | None | 9 |
| 500 | 9,500 | 677 | 1,149 | 2,016 | Never | 8,387, 783, 197 | 8 |
| 500 | 9,500 | 655 | 1,093 | 2,019 | Never | 3,970, 0, 0 | 3 |

The first trial on a fresh machine was the worst in each of four series, for a reason that was not traced. The first row is such a trial, so it overstates what the threshold gains. So are seed 71, and the one row in each earlier table whose cut-off was "never".

## A ledger with few calls

It makes a block only for work, so the pace costs it nothing, with one exception. A call that stays held caused a block in every interval, which would now be five a second for as long as a pair is stalled.
After eight blocks that take no step, such a look comes every 500 ms, as it did before.

## Silence

Five ledgers at 250 ms, in one trial on a busy machine, showed where the slowest calls of each fault waited.

| Fault | What a call lost | Change |
|---|---|---|
| The serving node hangs | 100 to 270 ms for a lost round, once, and up to a slot at each of the next two hops | A client dials the next node while it probes a late one. That hides a handshake, and was not timed alone. |
| A gateway hangs | 500 ms to hear an outcome, and 1,000 for a worker's vote | An app waits 100 and 150 ms, for 150 and 250. A dozing connection takes 125, which is the bound. |
| A worker's copy hangs | 1,000 ms | None |

- **A second connection that is always open** would hide the same handshake, but every idle link would pay for it.
- **One verdict for all was not built.** Siblings, gateways and busy relays all wait for a hung node at the same time, so a shared verdict would reach them no sooner than their own.
  A relay with a thin route does find out late, and pays up to a slot at each end. But its only link to the destination is to the node that hangs, so nobody could tell it.

## The validator that took 28 s to vote

That was on 75 hosts, in ledgers that span continents, and its logs are gone. The likely cause shows on one machine. A node that is behind asked for one block's decision, then for its transactions, and only then for the next.
Across an ocean that is 420 ms a block, so it gains little on a ledger of 500 ms and loses ground on one of 200.

It now asks for up to eight heights at once, and for each decision's transactions as that arrives. The messages are the old ones. In `far-rejoin`, with both builds side by side once, the far validator voted after **2.8 s, where it had taken 8.7**.
At 200 ms the earlier build fell further behind until it copied its siblings' state. That took no time in the bench, which seems to put no distance between a copier and its sources, so the scenario has blocks of 500 ms.

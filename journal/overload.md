# Past the ceiling

The host's budget is still as described here. The throttle has been [replaced](refusing-early.md).

## The problem

Every bound in Ferry came from configured capacity: a gateway holds some blocks' worth of calls, a route a window. When
blocks are far larger than the CPU can fill, those bounds are never met in time. Offered 700,000 calls/s, `ceiling.toml`
settled 240,000 a second, against 442,000 to 498,000 when offered 500,000. It refused 3% to 8%, and memory went from 65 to
96 GiB.

A quarter of that network does the same on eight cores, and its ledgers' metrics showed where the queue stood. No inbox
or unsealed queue held much. Instead the busiest ledgers' blocks ran longer than their interval, so each left a larger
one to follow: 1.3, 3.0, 4.9, 8.7 and 13.7 s from slot to end, for 2 s blocks, with 170 MiB in the mempool and 2.7 GiB
in the process. Those blocks spent their time saving new calls, whose outcomes then waited behind more new calls.

## Options

| Option | Result |
|---|---|
| Refuse when a gateway's oldest call, or a route's oldest segment, is old | Not built. That is also what a pause or a partition looks like. |
| Close by a quarter when the newest call in a block is late, three blocks running | The first design. Three such blocks take half a minute, and it opened again as fast as it closed. |
| Throttle by the time that the ledger works on its blocks, aiming at 90% busy | Throughput held. But it learns only from finished blocks, and the first ones are huge. In [experiments](../experiments/overload). |
| **Fit each block to the node's measured speed, deliveries first, and throttle by working time** | In use. |

Working time is the signal because nothing but overload raises it. The budget is in the host and not in the broker, which
has no clock: it only decides what is offered to a block.

`overload.toml` offers one ledger 250,000 calls/s, and it can execute about 62,000. One run each:

| | Outcomes/s, whole run | Outcomes/s, last 20 s | Most open calls | Largest ledger |
|---|---|---|---|---|
| Late blocks | 64,000 | 78,000 | 1,379,000 | 4.6 GiB |
| Working time, 90% busy | 64,000 | 64,000 | 993,000 | 4.1 GiB |
| Working time, 65% busy | 58,000 | 46,000 | 1,118,000 | 3.2 GiB |
| Working time with a budget, first version | 61,000 | 59,000 | 989,000 | 2.3 GiB |
| In use, on a store that had become leaner too | 61,000 | 58,000 | 776,000 | 1.0 GiB |

The 78,000 is a backlog draining. On the shared machine of `steps.toml` the two designs were within the noise of each
other: 215,000 and 177,000 a second without the budget, 223,000 and 164,000 with its first version, in 25 and 23.5 GiB.

`ceiling-small.toml` on eight cores, which carry about 225,000 calls/s. Three runs each of `7a049f4` and its parent,
alternating, on a machine whose other cores were busy. The parent's runs ended after the second step.

| Offered | | Outcomes/s | Open calls | Memory, GiB |
|---|---|---|---|---|
| 210,000 | before | 207,000; 218,000; 212,000 | 1.2 million | 13.4; 13.3; 13.2 |
| | after | 205,000; 209,000; 209,000 | 1.2 million | 13.4; 13.1; 13.3 |
| 315,000 | before | 161,000; 174,000; 202,000 | 4 to 5 million, rising | 19.7; 19.3; 18.6, rising |
| | after | 211,000; 253,000; 227,000 | 1.8 to 2.6 million, no trend | 15.7; 16.2; 15.2 |
| 420,000 | after | 198,000; 218,000; 200,000 | 1.9 to 2.8 million, no trend | 15.3; 16.4; 15.7 |

Single runs of other conditions:

| Condition | Result |
|---|---|
| Eight cores, from 166,000 to 490,000 in 2 s | Outcomes fall to 79,000 and 129,000 for ten seconds, and then hold 223,000. Open calls peak at 3.4 million; 16.5 GiB. |
| Full size on 20 cores, 600,000 offered | 596,000 a second and none refused. The disk writes 0.9 GB/s. |
| The same, 900,000 offered | 522,000 a second, 6 million open, 59 GiB. That run was slower throughout, and refused 2% at 575,000. |
| A pretended disk that stores 133,000 calls/s, 206,000 offered | 126,000 a second in flat memory, with half of the cores idle and a median latency of 18 s. |
| A quarter of `stress`, with every process frozen half of the time, for up to 3 s | None refused. |

## What failed

- The first budget believed the faster of the last two blocks, to leave out a pause. When a machine saturates, a ledger's
  speed falls fivefold in three blocks, so one block still ran for 9 s. Its gateway, hearing nothing, took 500,000 calls.
  After a step to 400,000 there were 4.9 million open calls and 30 GiB. Now one block may lower the speed to a third, and
  one saturated block already sets a loose limit: 2.9 million.
- Keeping ledgers 65% busy, to spare the machine contention, saved no CPU a call, and cost a lone ledger over a quarter of its throughput.

## What I guessed wrong

I thought that the queue formed on the routes, because a quarter of deliveries were duplicates, and that the cure was a
window in the broker that follows a route's receipts. The duplicates were a symptom. With standbys that always wait 3 s,
one run past the ceiling saved about 2 µs of relay CPU in 40 µs a call, and kept half of its duplicates. That does not pay
for a slower takeover, so standbys are as they were, and 15% to 20% of deliveries are duplicates past the ceiling.

## CometBFT

`overload-comet.toml`, once, with the network and its load on four shared cores and its data in memory. Offered 20,000, 50,000 and
100,000 calls/s, it settled 19,200, 27,400 and 23,300, at 136, 125 and 123 µs a call. Memory stayed under 4.5 GiB, and the gateway
refused the rest before any block.

## Starved machines

`starved.toml` confines the peak's 420 processes to two cores, which other programs used too. Each row is one run, and they were
confined 3 s into the load for the first and 8 s for the others, so only large differences count.

| | Outcomes/s under load | Times that a relay gave up one of the 18,000 links | The profile's largest part |
|---|---|---|---|
| Fixed timeouts | 0 to 600 | 12,000 | |
| Waits that grow with [strain](../docs/internals/relays.md), and longer for pings | 1,000 to 2,100 | 680 | 43% of gateways' time in TLS handshakes |
| And one dial at a time from a client | 600 to 1,800 | 920 | Gateways serving requests, and collecting garbage |

The second row's load generator had used all its 20,000 descriptors, on a connection for each withdrawal. The third has no such storm, but
is no faster. Gateways admit about 400,000 calls before their ledgers' first slow blocks tell them to stop. Those outwait their
clients, whose resends and withdrawals, one to a request, then take half of the CPU. Each run was stopped before it had drained, so there is no draining rate to
compare with. The next things to try are a throttle that closes on silence, and withdrawals in batches.

## Still open

- On a quiet 32-core machine, `ceiling.toml` at 700,000 offered settled 303,000, 546,000 and 321,000 a second at `1429446`, and
  468,000, 356,000 and 243,000 at `a481b16`, in 54 to 60 GiB. Five of those six refused calls or passed 6 s at 500,000 or at
  400,000, and `stress.toml` had a p99 excess of 139, 67 and 1,055 ms at `a481b16`. In the slow runs up to a third of the cores
  were idle, and where the disk was watched it was 100% busy at 450 to 580 MiB/s. The [later runs](first-release-figures.md#the-ceiling)
  were better, but their disk also reached 850 MiB/s and more, so that is not all the code's doing.
  A call writes about 1.4 KB for its 770 bytes in blocks, so writing less is the next step.
- A refusal costs the gateway about 2.5 µs, nearly all of it to receive and decode the call, and the load generator as much
  again. At twice the ceiling on one machine, that is a tenth of the CPU.
- A destination that alone is short of CPU should have its sources [refuse the excess](fan-in.md), as one with full blocks does.
  No scenario measures this.

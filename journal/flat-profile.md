# What the fixes since 0.7.0 cost, and why a call stays dear

## The problem

Many fixes followed `d3d813ff`, and the gateway's [account of memory](bugs/one-token-fills-its-gateway.md) seemed to have lowered its rates by 12 to 19%. A call of `instant` also takes 7.5 ms of CPU, against a limit of about 1.5.
**The fixes cost gateways 4% and nodes nothing, and that is won back. The limit is as far off as it was.**

Runs in turns differ twofold on this machine, which others kept busy. So the builds ran *side by side*, at the same time on the same cores. The 12 to 19% did not show there.
The *tiny* network is [`instant-tiny.toml`](../experiments/members/instant-tiny.toml), a thirtieth of `instant` with as many calls for each ledger. Figures are µs a call.

## Against 0.7.0

| | Build | Nodes | Gateways | Relays | All |
|---|---|---|---|---|---|
| The tiny network, on 20 cores | `d3d813ff` | 4,163 | 873 | 116 | 5,152 |
| | With the fixes, `90d998fa` | 4,136 | **906** | 115 | 5,156 |
| | With the first four changes below | 4,096 | 866 | 114 | 5,076 |
| The same, starved by other work | `d3d813ff` | 4,139 | 872 | 109 | 5,120 |
| | With the first five | **4,150** | **884** | **112** | **5,146** |
| | `4989ac69`, with others' changes too | 3,942 | 819 | 102 | 4,863 |
| `light-blocks` at 150 calls a second | `d3d813ff` | 3,997 | 496 | 131 | 4,624 |
| | `38168bc6`, and the last change | 3,820 | 488 | 131 | 4,440 |
| A sixth of `trade-small`, calm, three seeds | `d3d813ff` | 1,679, 1,735, 1,647 | 254, 269, 256 | 59, 60, 55 | 1,992, 2,064, 1,958 |
| | `38168bc6`, and the last change | 1,648, 1,711, 1,648 | 252, 265, 258 | 54, 59, 54 | 1,954, 2,035, **1,960** |

| The gateway's benchmarks, three pairs | `d3d813ff` | `4989ac69` |
|---|---|---|
| A single JSON call | 154, 165, 191 | 164, 154, 161 |
| `CallBatch`, 100 B | 4.6, 4.6, 5.5 | 4.6, 4.9, 5.5 |
| `CallStream`, 100 B; 5 KB | 5.2, 4.0, 4.8; 35, 33, 32 | 3.0, 4.1, 4.2; 34, 34, 34 |
| A call that waits, 100 B | 8.7, 9.7, 9.0 | 9.0, 9.3, 10.0 |
| Look-ups | 130, 164, 155 | 115, 131, 131 |
| `Outcomes`, 100 B | 1.4, 1.7, 1.4 | 1.3, 1.8, 1.5 |
| A worker, 100 B; 5 KB | 3.5, 4.5, 4.3; 34, 39, 40 | 4.0, 4.3, 4.3; **35, 43, 46** |

A pair of the last that was five times as long gave 34.7 and 34.0, with as many samples in each. A document of 1 GiB moved as fast on both, side by side. In turns the new build had seemed slower, once by 60%.

**No bound held back a sound load,** also with `GOMEMLIMIT` at the chart's 1 GiB. `peak`, cut to 30 s on 20 cores, had no call refused at 50,000 a second. Nor had `full-hub`'s 40 MB/s, with a wide bucket.
Without that limit, and with the cores to itself, that hub's gateways took 0.15 cores and the relays 0.25, beside the validators' 5.5. So they are no part of what holds a hub back.

## Each change by itself

These are shares of a profile before and of one after. Whole runs vary by more than any of them.

| Change | Of | Before, % | After, % |
|---|---|---|---|
| The files of threads' waits stay open. | A small ledger's node | 2.1 | Under 0.3 |
| A thread's slack is looked at once in 25 ms. Setting it was a quarter of all system calls. | All | 0.7 | 0.2 |
| A request's stack grows once, while it is shallow. | All gateways before, and members' after | 4.5 | 1.8 |
| An answer is sized once, and a request's parts are counted from a table. | A gateway at 40 MB/s | About 3 | Not measured |
| Reading a kernel's clock does not wake the runtime's monitor. | Nodes | 0.5 | Not measured |
| Nodes' answers are compared by their encodings: 21 µs for 20 inboxes, against 56. | A hub's gateway at full size | 4.2 | 1.6 by arithmetic |

## Where the time goes

This is one run of the tiny network on 20 cores, under `perf`. The median call took 570 ms, and the slowest 1% over 863. With no wait for a slot the limit is three blocks of 70 ms, or 210, and with it 510.
The machine was 56% idle, and had nothing stolen. Calls waited for their slots and the bucket. The slowest were workers' calls that needed a fourth block.

| Phase, ms | Calls: p50, p99 | Ledgers' means: half, 90%, the last |
|---|---|---|
| Sent, to the source's cut | 105, 201 | 104, 108, 109 |
| Each block, from cut to attestation | 72, 93 | 69, 70, 78 |
| Carried, to the destination's cut | 81, 198 | 96, 141, 169 |
| To the cut with a worker's vote | 0, 201 | 0, 139, 189 |
| Carried back | 77, 197 | 91, 144, 171 |
| Told to the app | 2, 7 | 1, 2, 3 |

| % of a role's CPU, by the first row that fits | Small ledgers' nodes | The hub's | Gateways | Relays |
|---|---|---|---|---|
| *Its part of the whole* | *52* | *29* | *16* | *2* |
| Files and syncs | 8 | 5 | 3 | 0 |
| Sockets | 10 | 10 | 16 | 18 |
| The scheduler, its monitor and stacks | 9 | 6 | 16 | 14 |
| Signatures | 10 | 9 | 4 | 9 |
| SHA-256 and AES | 5 | 11 | 2 | 3 |
| Allocating and collecting | 15 | 14 | 11 | 20 |
| The broker and the app | 6 | 14 | | |
| CometBFT and the driver | 12 | 6 | | |
| The bucket's client | 6 | 6 | | |
| HTTP/2 | | | 21 | |
| The rest | 16 | 18 | 27 | 36 |

## What stands in the way

**The number of blocks.** With blocks of 400 ms in place of 200, the same light load cost 2,720 µs against 4,440, and its median call took 854 ms against 572. So about 3,400 µs of that call go with the blocks, and 1,000 with the call.
No part of a block is over a sixth of it. A slower pace for small ledgers would save two fifths of their CPU, for 280 ms at the median and 600 at p99.9. The target is latency, so the pace stays.

| Not built | Gain, by estimate | Why not |
|---|---|---|
| No heartbeat from a worker that has just voted | 5% of gateways | A vote of an earlier shift is not heard as one, so a sound copy could be taken out. |
| Twice the room for garbage | 3% | It takes a fifth more memory, which is worth as much. |
| Using a block's buffers again in the broker | 1% | One slice that outlived its block would make validators differ. |
| Checking no vote after a quorum | 1% | Too little, for a change to consensus. |
| A witness that remembers its file | 2% of a small gateway | Too little. |

## A gateway on a starved host

At full size, about 5,200 late calls belonged to two hubs whose first gateway, load and a worker's copy were on hosts with 45 to 75% stolen. Such a gateway needs half a core at the cut-off.
I guessed that it kept to one thread, since stolen time is not CPU time. **It does not.** In [`starved-gateway.toml`](../experiments/members/starved-gateway.toml) it had all its threads in 95% of its looks, starved or not, because each block queues eight goroutines.

There the gateway had the lowest priority, beside a busy loop on each core. Forced to keep all threads it was no quicker: payments' p99 was 1,033 ms against 945 in one pair, and 1,755 against 1,049 in another.
Forced to keep one, it took a quarter less CPU in calm, and under three loops for each core most of its work went elsewhere, presumably since its apps left it. So the rule stays.

**This is open.** An app leaves a gateway only when it is silent, and a gateway stands aside only after 7 s. One that answers a second late keeps its apps, while its sibling is idle. Busy loops did not reproduce the trial's bouts.
An app on the same starved host could not tell whose delay it is, so the gateway would have to say so itself.

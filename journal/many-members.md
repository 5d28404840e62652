# Three hundred members, run together

The designs for [starts](cold-starts.md), [relays](relays-on-demand.md) and [the registry](registry-entries.md) had each been measured alone. This entry runs them together.

## The question for 75 hosts

One machine can run 300 ledgers at 1,500 calls/s, or real messages on 40 ledgers. `trade` has both at once, with three continents, whole hosts that fail, and about 40 cores of work that rise to 80.
Does p99.9 stay under 5 s in every window, with at most 0.01% of calls lost to refusals, expiry and stalls, and for under 2 ms a call in calm? If not, which class of traffic misses, at which hop, and on which hosts?

Each later run asked whether the changes made for the one before held at full size. For the fourth: does `patching` hold when a far relay makes twelve reads at once?
For the fifth: does it hold when a relay reads all its routes' tails in one request, and at which hop do the slowest calls of each window then wait? One machine can show one far hub, but not 300 restarts across oceans at this load, and the scenario itself fixes the 75 hosts.
For the sixth: do all five windows hold on the build that is to be released, whose gateways stay with a far node, whose apps find a restarted gateway sooner, and whose blocks and admission have changed?

## A rehearsal found the bench at fault

For `validators:serving`, every host asked every node whom it served. That is 94,000 handshakes within a second on 75 hosts, at the very moment of the fault. On nine hosts two already disagreed, each restarted its own choice, and a ledger lost its quorum.
Now the gateway's host asks, and all share the answers. The fourth release's run had that flaw, so its million refusals are not all the product's.

## Four runs of `trade`

Each had 75 virtual hosts of four cores, at three sites 85, 170 and 210 ms apart, and a further host for the check. Distance was imitated in tunnels, which took up to half a core of a host, with packets of 60,000 bytes.
Each run has a different build, and 4.31 million calls. None broke a promise.

| | Seed 90101 | 90102 | 90103 | 90104 |
|---|---|---|---|---|
| Share of the hosts' time that was stolen | 12% | 4% | 7% | 11% |
| p99.9 in `calm`, s | 4.13 | 4.15 | 3.94 | **5.35** |
| `cut-off` | **5.72** | **5.66** | 4.26 | **Never heard** |
| `patching` | 4.27 | **6.42** | **10.74** | **Never heard** |
| `silent-host` | 4.17 | 4.02 | 3.94 | **7.78** |
| `lost-host` | 3.99 | 3.90 | 3.92 | **6.27** |
| Refused, expired or stalled | 0 | 0 | 224, or 0.005% | **6,782, or 0.16%** |
| CPU a call in `calm`, ms | **3.23**, under a profiler | **2.67** | **2.80** | **3.64** |
| The same in `lost-host` | 2.83 | 2.38 | 2.46 | 3.21 |
| The slowest validator that was patched votes, s | 10.4 | 3.9 | 11.1 | 6.0 |

**No run met all five windows, and the last met none.** Only the last refused calls: 403.

In that run five hosts had a third to a half of their time stolen, and were idle for 6 to 13% of it. In the third, the busiest host was idle for 32%. Two of the five held nodes of the hub below, and one of them its second gateway.
The generator itself was up to 6.5 s late. So the hosts are the likely cause, but that is not shown. The build differed from the third by the relay's twelve reads, and by huge pages under a busy node's whole heap.
No node refused a relay's reads, and the run says nothing else about its own question. It does show that a few hosts with no CPU to spare are enough to miss every window.

In the first run, 752 small members' nodes took about 20 cores, 400 larger members' 14, and the hubs' 84 nodes 16. So two thirds of the nodes' CPU goes on ledgers whose blocks are nearly empty, and not on bytes.

## One hub caused the first three runs' misses

Nodes are dealt to hosts in turn, so `hub-7` has its first node and gateway at one site, and six nodes 210 ms away. Of the calls over 5 s in each missed window, 85% or more were that hub's.

The bench's own `sites` delay bytes, and showed little. `experiments/members/outpost.py` delays packets, and so has TCP's cold windows. Its figures were made on a busy machine, so only its logs count as evidence.
With the gateway's change, one run there had a p99.9 of 3.0 s in calm and 4.2 s while patching. Three runs during which other work stalled the machine refused calls, one of them before the submitter's part of the change.

**The gateway went round its nodes.** It left a node that was 75 ms late with a height, or 150 ms with a block, however far away the others were. The next connection had carried no blocks, so it was later still. Outcomes stopped for 3 s at a time.

| Change | What it did |
|---|---|
| Clients pass over a node that is far from its own quorum, and a far node has two round trips more | The second run. The outlying node's CPU fell from 60% of a core to 23%, since it no longer sent most deliveries across the ocean six times. The cut-off was no better, and the hub's relay now read from far away. |
| A block that is still arriving gets more time, if twice as much comes at each look | It failed. The request for the block waits behind the batches that the gateway is uploading, so nothing arrives at all. |
| **Every tolerance grows by six round trips to most nodes, a new node has twice that before the submitter may leave it, and clients at the outlying node's site keep it** | The third run, in which no call of that hub took over 5 s at the cut-off. These three were not run apart. |

The price is that a gateway whose nodes are mostly 210 ms away bears with a slow or withholding node for 1.3 s longer. One that is dead or silent is left as soon as before. Nothing changes where most nodes are within 10 ms.

**The relay read its routes four at a time.** A relay that changes nodes lacks the last block or two of each route, and a hub has about 200. At 210 ms that is 10 s, which is what the second run's slowest calls took.

I allowed 64 such reads at once. That was wrong, and made the third run worse: a node charges 8 MiB for each read to an account of 128 MiB, and refused the relay's stream along with its reads.
Twelve fit, and should have taken 3.5 s. They gave way to [one request for the tails of all routes](far-failover.md).

## The fifth run

It had seed 90105, the same kind of hosts, and three changes from [the entry on failover](far-failover.md): the tails, the handshake and the greeting. Of the hosts' time 7% was stolen, and 53 and 40% on the worst two. About 80 of its processes were profiled in calm, and all logged at the debug level.

| | `calm` | `cut-off` | `patching` | `silent-host` | `lost-host` |
|---|---|---|---|---|---|
| p99.9, s | 3.89 | 4.04 | **5.015** | 3.93 | 3.89 |
| CPU a call, ms | **2.92** | 2.12 | 3.02 | 2.58 | 2.59 |

It broke no promise. It refused 103 calls, or 0.002%, all to one worker at the cut-off. The slowest patched validator voted after 9.8 s.

`experiments/members/late` reads the kept record, and says at which hop the slow calls waited. While patching, 741 calls took over 5 s, where 720 may. Only 132 came from `hub-7`, and the slowest of those took 6.4 s.
Another 561 were to or from `hub-5`, **both of whose gateways the seed had restarted at the same moment.** They were down for 2.3 s, and a call to the hub's workers then waited 3.9 s for its verdict and not 0.9.

In every window nearly all of the slowest calls are workers'. Such a call waits for four blocks, which is up to 3.5 s before any distance. The slowest in calm touch a ledger whose validators stand on two continents, and which takes 0.4 s to attest a block.
So the target leaves room for one lost block, and for no more.

## The sixth run

It had seed 90106, and all the changes of that entry. Nothing was profiled. Of the hosts' time 7% was stolen again.

| | `calm` | `cut-off` | `patching` | `silent-host` | `lost-host` |
|---|---|---|---|---|---|
| p99.9, s | 3.87 | **7.72** | 4.26 | 3.95 | 3.82 |
| CPU a call, ms | **2.69** | 2.07 | 2.89 | 2.47 | 2.46 |

It broke no promise, and no call was refused, expired or stalled. The slowest patched validator voted after 7.6 s. While patching, 99 calls took over 5 s, and 39 of them came from `hub-7`.

**The cut-off missed, at another hub.** Of its 7,953 late calls, 95% were to or from `hub-0`, and most were due between seconds 49 and 55. The hot pair then brings that hub another 13 MB/s, and a quarter of the relays hang.
Three of the hub's seven hosts were idle for only 2 to 8% of seconds 51 to 55, and had 19 to 55% of them stolen. One of the three has the hub's gateway, its first node and its load. The late calls from the hub took 2.6 s from their last block's cut to their app, against 0.1 s.
The node on the worst host took 7 s over one block, and then had to copy from its siblings.

The fifth run had the same load with other hosts starved, and passed. So the hosts are the likely cause, but the build differed too, and no profile was taken to rule that out.
Either way a host of four cores that has a hub's node and gateway, beside fifteen other nodes, has too little to spare at the cut-off. The next gain is likely to be in CPU, and not in round trips.

## Patch day on one machine

One run each, on a 32-core AMD EPYC that ran nothing else. Neither refused a call or had a violation.

| | `patch-day` | `patch-day-300` |
|---|---|---|
| Seconds [to start](starved-starts.md) | 20 | 103 |
| p99 in `calm` and in `patching`, s | 2.50 and 2.56 | 2.64 and 2.95 |
| The slowest validator votes again, s | 3.4 | **5.3** |
| Cores in `calm` | 5.9 | 13.7 |
| Private memory, GiB | 17 | 44 |

While 300 validators restarted, 11% of the machine read the network file, and over half of that made an index of lines for error messages. The index is now made only when a message needs it.
The bench's own look at each restarted node's metrics took another 3%.

## Ten peers among 1,000 members

`experiments/members/cost.sh` runs a member with ten peers, each of which calls it and is called every 2 s. The other members are down. Both sizes ran at once on the same machine, one time, before the change to the index.

| Four nodes, a gateway and two relays | Among 60 | Among 1,000 | Ratio |
|---|---|---|---|
| CPU, ms a second | 86 | 111 | **1.30** |
| of which nodes and the gateway | 62 | 67 | 1.09 |
| Sockets | 146 | 141 | 0.97 |
| Resident memory, MB | 547 | 667 | 1.22 |
| Without the program's file | 144 | 263 | **1.83** |
| `member join`, three times, s | 0.1 to 0.2 | 1.2 to 1.3 | |
| `status` | 0.4 to 0.6 | 0.9 to 1.3 | |
| `doctor` | 0.4 to 1.0 | 2.6 to **3.03** | |

Over half of a relay's CPU among 1,000 is dialling members that are down, which a real network would not have. The memory is [each node's copies of the records](quiet-memory.md#among-many-members), and is as it was.
The 7 to 14 s that `member join` once took did not come back.

Two of those copies have since gone. These are single runs on a busy machine, in which the 60 took 155 or 156 MB each time.

| Among 1,000 | Private memory | Its ratio | The ratio of CPU | `doctor`, s |
|---|---|---|---|---|
| Before | 262 MB | **1.69** | 0.95 | 2.7 to **3.6** |
| A node makes its genesis only for block 1, and `doctor` reads each registry once | 246 MB | **1.59** | 1.18 | **3.1 to 4.2**, at a load of 500 |
| No process keeps the records that its network file stands for | 236 MB | **1.51** | 1.19 | 1.5 to **3.3** |

The last change first gained nothing, because a record's name shares its bytes, and the names were kept. The ratio of CPU swings by more than its margin, so these runs do not show that it meets the target.
A node still has 15 MB more: 5 are the store's copy of a young ledger's first block, 4 the registry, and the rest the network file and its indexes.
`doctor` reads eleven own ledgers here, and waits until each call that was under way has moved.

## Thirty relays die, and thirty hang

`relay-loss-comet` ran once on each build with one seed. The machine's CPUs waited for their host for 1,184 s during the release's run and 729 s during the other, so only the order of magnitude counts.
Neither refused a call. The release caught up in 8.1, 9.1 and 9.1 s after the three faults, and the new build in 7.4, 8.0 and 8.0 s.

# Relays on demand: teams, roll calls and summonses

## The problem

Every relay held a link to every ledger, and the fleet read every head and cursor two to four times a second. Both grow with the square
of the network, whether or not anything moves. At 250 quiet ledgers a relay had 259 descriptors and the fleet moved 5 MB/s. At 1,000
members with two relays each there would be two million links, and each start would put a million announcements of keys into blocks.

The sweep could not simply go, because it did four jobs. It found routes whose three relays were all gone. It covered the routes that
leaning standbys did not watch. It let one survivor find every route. And it was a lone relay's only check on a lying node.

Two facts limit any design. Relays listen on no port, and deployments have firewalls to match, so a ledger can call only a relay that has come to it.
And acks are lazy, so a source learns of a delivery a block or two later, and of a receipt's delivery perhaps never.

## Options

Only the last was built. Messages are counted for one block of a source with five busy routes and 1 s blocks. The old design had about 36.

| Option | Messages | Why not |
|---|---|---|
| The source hands each segment to one relay, and tries the next unless that reports back | 12, and 3 to share the report | The report is an untrusted relay's word. Four nodes must agree on who was asked. Ledgers of the last release need the old way too. |
| Summon only when calls go unanswered | 12 | It takes 4 s or more. With a quarter of the relays hung, one ledger in 16 loses both of its own. |
| Eight standbys that all watch | 48 | It costs more than the sweep does in a small network. |
| Reserves take turns to check a sample route | 20 | Under half of the turns would go to a live reserve, so the tail is 3 to 4 s. Reserves would dial in calm. |
| **A roll call, one standby that watches every cursor, and summonses behind both** | 16 | Chosen. |

Each of the three parts uses the one party that knows. A node knows who answers it, which finds dead and hung relays in 80 ms. The destination knows
its cursor, which finds an owner that fails one route, or a hung node that swallows its deliveries. The source's state knows what it is owed, which
no relay can fake. The caller's ledger names both directions, because the callee cannot tell that its receipts are stuck.

**One order for a source, and not four.** A block now reaches two relays in place of twelve, and its header is verified once. That pays for the end of
leaning, which saved notices only because the sweep stood behind it.

**Relays attend every node of the ledger,** on a stream of its own. So each node sees the whole team without asking its siblings, an answer never queues
behind a delivery, and a hung or lying node cannot hide work, with no polling. The price is about twelve idle connections a node.

**A lost team** can only be found by looking. A relay whose cost is constant needs time in proportion to the ledgers to look at them all. So
visits are slow until a relay has a reason to hurry.

A ledger that only some unrelated relay can reach gave no such reason at first. Hurrying the relays of a ledger with overdue calls would not help, since they have tried that peer
already. So the ledger's name spreads instead, through the nodes, from each relay that fails to reach it. A ledger that is really down costs every relay one visit, ever more rarely.

**Keys.** A first key goes with a route's first segment. A replacement still goes to every ledger: one that holds no key would take the leaked one's old
announcement from a thief. A relay that comes on duty after the change [spreads it just as fast](bugs/missed-key-spreads-slowly.md).

## Measured

The scenarios are in `experiments/teams`. They ran side by side on an otherwise idle 32-core EPYC, old and new in turn, three times each. No run had a violation.

| | Before | After |
|---|---|---|
| `wide`, calm: µs a call | 3,168; 3,066; 3,311 | 2,597; 2,681; 2,658 |
| of which relays | 323; 324; 358 | 185; 200; 196 |
| `hung`, calm: µs a call | 1,348; 1,172; 1,227 | 1,077; 1,110; 1,129 |
| of which relays | 76; 78; 83 | 39; 39; 41 |
| `loss`, calm: µs a call | 230; 192; 208 | 198; 204; 212 |
| `loss`, a quarter die: mean excess, ms | 9.5; 9.3; 12.4 | 11.1; 7.6; 8.6 |
| `loss`, a third of the rest hang | 9.2; 11.6; 15.6 | 8.1; 10.9; 10.1 |
| `hung`, the busiest quarter hang | 25; 27; 74 | 29; 28; 30 |
| `wide`, the busiest quarter hang | 33; 33; 35 | **52; 72; 49** |
| `hung`, a node of each ledger hangs | 87; 94; 87 | 58; 96; 101 |
| and the latest call then, s | 2.0; 2.3; 2.0 | **4.0; 3.0; 4.0** |

The two rows in bold led to the first three fixes below, which came after these runs. After those, old and new ran at the same moment on a busy machine, with two seeds.
The new build also had 20 minutes of other work.

| Mean excess in ms, and p99.9 in s | Before | After |
|---|---|---|
| `wide`, the busiest quarter hang | 108 and 2.2; 138 and 2.1 | 111 and 2.1; 149 and 2.2 |
| `hung`, the busiest quarter hang | 448 and 3.8; 71 and 2.3 | 223 and 1.7; 53 and 1.0 |
| `hung`, a node of each ledger hangs | 71 and 1.5; 92 and 1.5 | 65 and 1.0; 93 and 1.5 |

The rest are single runs on that machine.

| Case | Result |
|---|---|
| `long-backlog` with 1.2 million calls | 9.0% of deliveries were duplicates in the drain before, and 3.0% after. It took 60 and 58 s. Before [R27](sealing-ahead.md), the whole scenario had over 60%. |
| 5 MB behind a cut, over 2 Mbit/s, with 20 relays and ledgers of one node | It settled in 28 s, and 5 MB left the source. Four nodes behind such a link were not tried. |
| Ten peers and one relay for each simulated ledger, among 60 and among 240 | A member cost 1.14 times the CPU, 1.05 times the sockets and 1.27 times the memory. The largest relay grew from 48 to 51 MiB, and the largest node from 58 to 85. |
| One relay of 40 on 12 ledgers: the first call on a route | 1 s. With nodes of the last release 3 to 9 s, and with a relay of the last release 2 to 4 s. |
| `peak`, old and new at once, both short of CPU, twice | Neither collapsed further than the other. The new one cost 15 and 19% more CPU a call. Its handshakes fall inside the load, and the old one's before it. |

## A route's block

The aim was 550 µs, from 1,070, and it was not measured apart. `wide` has 0.64 of them a call, so the 510 µs that a call saves is mostly the sweep's fixed cost.
What is left is flat. Relays are a tenth of `wide`, and a node's talk with them about as much. No row of either is a quarter of it. Header checks are about a tenth of a node.

The standby's notice is one message of the two that each route's block costs. If sixteen sources shared a standby, a destination could send their notices together. That would save
about 3% of `wide`, by estimate, and make one relay's loss matter to sixteen ledgers. It was not built.

## What failed, and wrong guesses

- **A standby hesitated after any reconnect,** as if it had found a backlog on a slow link. Leaving a hung node is a reconnect, so a takeover of two
  large segments waited over a second. A backlog is now a cursor that has been behind for 5 s.
- **One node called the roll for a block.** If that was the hung one, and both relays listened to it, the block went unnoticed. Two nodes now call one relay each.
- **A standby that became the first still waited its turn,** which was the same as the new standby's, so both delivered. It now steps in at once.
- Summonses come more often than a fork's wait lasts, and each started that wait afresh. The simulation found it in five seeds.
- A visit every 5 s was a quarter of the relays' CPU in `wide`, since a cold handshake costs about 3 ms. Visits are now 10 s apart, and a small network has none.
- I wrote a timer for leaving a silent node, and deleted it when the transport gained one for all clients.
- I took the duplicates of a draining backlog for rival relays'. Of 41 in one run, one was. The rest were the owner's own: it had up to 16 MiB on the way when the
  mempool filled, dropped what it had read, and did the same after the next block.
- **The first summonses fed on themselves.** `peak` once ran on a machine with no CPU to spare. Every peer was overdue at every ledger, so every relay was told to check them all:
  a million checks and 18,000 visits in 70 s, and relays took 45% of the CPU. A node now has a ration. A relay hurried round all ledgers after one adoption, with rests that doubled.
  Now each ledger that needs it earns 16 visits, so the hurry is a branching process that dies out unless the trouble is real.
- While a backlog drains, room opens at each node in turn, so one refuses what its sibling has just taken. Relays' audits then left six sound nodes in one run.
  Twice the room for forwarded deliveries (`experiments/teams`) shortened no wait: p99 excess was 6.4 s against 3.5. It was dropped.

## The three failures at full size

These are single runs of the `-comet` scenarios on 32 cores of an AMD EPYC that ran nothing else. None had a violation or an unresolved call. *Waited* is the CPU seconds for which the machine waited for its host.

| Scenario | Build | Caught up, s | Refused | Mean excess, ms | Median from slot to attestation, ms | Waited |
|---|---|---|---|---|---|---|
| Relay loss | `31ec329` | 6.5 and 5.6 | 0 | 167 | 16 | 143 |
| | Now | 5.3 and 5.6 | 0 | 155 | 20 | 9 |
| | Now, with workers | 9.0 and 9.1 | 0 | 363 | 33 | 4 |
| Hot stall | `31ec329` | 4.9 | 0 | 32 | 11 | 2 |
| | Now | 4.9 | 0 | **51** | 19 | 2 |
| | Now, with workers | **22.6** | **212,887** | | 112 | 57 |
| Partition | Now | **55** | **11,507** | 58 during the cut | 16 | 26 |
| | Now, with workers | **84** | **24,898** | | 14 | 27 |

- **Failover is no slower,** though the old build's run was disturbed. At a quarter of the size, with both builds at once on a busy machine, the new one took 4.1 and 5.9 s and the old 3.7 and 4.8.
- **About 100 ms of relay loss's excess is its seed's.** At a quarter of the size the hot pair's ledgers cut 14 ms apart, and at both sizes each of its calls misses a block.
- **Relay loss with workers** did not repeat its 1.2 s. Catching up includes a late call's whole trip, and a vote adds a block of up to 3 s to that. At a quarter of the size the excess was the same in every window.
  At full size it was 571 ms around the pause, when blocks were slow too, and 298 ms in the other two windows.
- **The hot stall with workers failed, and was not traced.** Ledgers lost 599 slots, and most refusals said that a gateway was full. An earlier run had passed.
- **The two partitions ran at the same time,** so they cannot be compared with the 38 s that `31ec329` took alone. With contracts all was prompt until the heal, and then p99 from slot to attestation was 3.7 s.
  289,044 calls expired, against 334,280 with workers, where 3,019 stalled too. Each needs a run alone.
- Two earlier tries of the partition with workers, on a shared machine, got about 8 cores and fell behind before any fault. They were stopped.

## Slow ledgers

A node's patience for a receipt was capped at 8 s, and went by the interval of the genesis. So a ledger with blocks of over 3 s, or one slowed by `admin pace`, summoned relays for sound calls.
The cap is now twice the first wait if that is more. A fast ledger still summons relays for a very slow peer, within its ration. Waiting for as long as any peer has ever taken would let a faulty relay teach it to wait.

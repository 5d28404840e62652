# Separate machines: where relays stand, and what more hosts buy

## The problem

On one machine every link is instant and every clock agrees. Three things could differ on many: whether holds and
takeovers still work over a real round trip, what a ranking that ignores distance costs, and whether throughput follows
the number of hosts. [Another page](first-release-figures.md#on-separate-machines) has the figures; this page has the reasons.

The hosts were 30 AMD EPYC virtual machines, 28 of them with two cores, about 1.7 ms apart. Their traffic went through
tunnels that used their own cores, about as many as Ferry did.

## Ranking by site

The hosts were put in three sites, with round trips of 80, 140 and 200 ms. The floor assumes instant carriers, so a p99
excess of two seconds says little there: even a perfect carrier leaves 5% of calls a block or more late. A fairer floor
gives each carried hop the direct delay between its ledgers. The report calls the excess over it `distant_excess_ms`.
For real hosts it was worked out from the kept records, for the calls of seconds 20 to 75.

| `peak.toml` | On floor | Duplicates | Mean excess | In time for the fairer floor | p99 over it |
|---|---|---|---|---|---|
| Ranked by name | 91.1% | 1.69% | 135 ms | 97.26% | 1,966 ms |
| The source's site first | 94.4%, 94.5% | 0.02%, 0.01% | 87, 84 ms | 99.89%, 99.96% | 28, 28 ms |
| Ranked by name, on imitated sites | 90.8% | 1.68% | 138 ms | 97.28% | 1,976 ms |
| The source's site first, on imitated sites | 94.1% | 0.03% | 90 ms | 99.92% | 36 ms |

Ranked by name, 40% of hops had an owner in neither ledger's site. The slack at which segments stop missing their block
shows how long each kind of hop took:

| Direct delay | Through the owner | Share of hops | Took |
|---|---|---|---|
| 0 ms | 0 | 9% | 0 |
| 0 | 80, 140 or 200 | 21% | mixed; see below |
| 40 | 40 | 26% | 36 |
| 40 | 170 | 6% | 165 |
| 70 | 70 | 11% | 65 |
| 70 | 140 | 7% | 135 |
| 100 | 100 or 110 | 20% | 97, 104 |

So Ferry adds nothing that can be seen to the path; the 3 to 5 ms less is the hold for a
[forecast](forecasts.md). The detour is the whole cost, and it is not only time. A standby's wait follows
its *own* round trips. On a route inside one site, a local standby waits about 20 ms for an owner that needs 80 to 200,
steps in, and wins; the owner yields, tries again later, and so on. That is where the duplicates come from.

A longer wait would end the duplicates and keep the detour, so it was not built. Ranking the source's site first ends
both: a path from the source through its own site is the direct one. It costs one optional field in the network file.

**Still missed:** in `relay-loss.toml` across sites, the window in which 30 paused relays wake has 2.1% and 2.2%
duplicates, against 1.4% close together and a target of 2%. The other windows have 0.05% at most. The likely cause, not
traced, is that a waking relay forwards stale segments for a round trip before it hears the cursor.

## Growth with hosts

`scale-8`, `scale-16` and `scale-30` spread even traffic over 60 equal ledgers, because the peak's hot pair would measure
one host. A step counts if nothing is refused and p99 excess stays under 2 s. One run each, at `fb00340`:

| Hosts | Highest step | Ferry's CPU a call | Other programs, mostly tunnels | The next step |
|---|---|---|---|---|
| 8 | 45,000/s | 116 µs | 84 µs | 60,000: 51,377/s, refusals, 9% duplicates |
| 16 | 220,000/s | 55 µs | 27 µs | 260,000: 257,888/s, p99 2.3 s |
| 30 | 450,000/s | 44 µs | 24 µs | 550,000: 493,791/s, refusals, 14% duplicates |

From 16 hosts to 30 the rate doubles. From 8 to 16 it grows nearly five times, which is a weakness of 8 and no gift of 16.
All 3,540 routes send a segment each second whatever the rate. At 30,000 calls/s that work took half of the 8 hosts'
cores, shared by 52 processes on each. Once a host is late, standbys step in and add to its load. In a run that began at
60,000/s, 8 hosts made 24% duplicates and settled 35,368/s, and later 100,971/s of 150,000. In the counted run, their
first step of 15,000/s had a p99 of 4.4 s, probably from the 18,000 handshakes of the start.

## Wrong guesses

- I expected a far owner to cost its whole detour. Ranked by name, Ferry beat a perfect carrier on the owners' paths
  (92.3% of calls ended in the floor's block, against 89.3%), because near standbys had taken those routes over.
- I had NTP reject samples that took over 20 ms, to keep the sites' delay from skewing it. Two sites' clocks then ran
  free, and were up to 9 ms off after 10 minutes. The delay is symmetric and needed no filter: without it they agreed
  within 0.3 ms. The report's `hosts` showed this. The runs with sites named were repeated and gave the same figures;
  the second of each pair above is the repeat. The run ranked by name began with clocks 1.7 ms off.
- I doubted that proxies on one machine could stand in for sites. They gave the real hosts' share on floor to within
  half a point, and their duplicates, so a scenario's `sites` is a fair first test.

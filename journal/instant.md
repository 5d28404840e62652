# The target on separate hosts

## The question

On 32 cores `instant-small` is within a tenth of a second of its targets in calm, and its cut-off [takes every core](pace.md#whole-trials). So that machine cannot say whether the cut-off's tail is Ferry's or only the machine's.
Nor can it hold `instant`, whose 300 members are estimated to need 200 cores in calm and 300 at the cut-off. No trial of that size has had off-site blocks.

**With cores to spare, which windows of `instant` miss 2.5 s, and where do their slowest calls wait?** Hosts of four cores were full in earlier trials at a slower pace. So this takes the scenario's 75 hosts with eight each, and one of four that only checks.

## The first trial

Seed 90201, 25 hosts on each continent, round trips of 85, 170 and 210 ms, and 0.01% of packets lost. The build had the 200 ms pace, early offers and grants.
It made 4,312,662 calls and broke no promise. **It missed 4.38% of them, so no window has a p99.9.** 163,162 were refused, 23,826 expired and 1,803 stalled.

| Window | Median | Missed |
|---|---|---|
| Calm | 1.78 s | 2.23% |
| Cut-off | 3.58 s | 12.28% |
| Patching | 1.70 s | 3.00% |
| A silent host | 1.49 s | 1.11% |
| A lost host | 1.72 s | 1.76% |

The trial did not answer its question, because the hosts had no cores to spare. Their hypervisors stole 17% of the time on average, 12% on the median host and 49% on the worst.
Ferry took 156 cores, or 7.7 ms a call, of which the ledgers took 6.4. The busiest hosts were 90% full, and the median 60%. Uploads were 69 KB a call.

What it does show:

- Nearly all misses were workers' calls with a timeout of 10 s, and nearly all of those were refusals by a [grant](credit.md), such as "the limit is 11 calls on their way". A grant that small cannot cover a route's round trip.
- A block was attested 144 ms after its slot at the median, and 711 ms at p99. The eased pace skipped 87,159 slots.
- In calm a call spent 446 ms more than its floor on the way to its destination, and 399 ms more before its app heard.
- A restarted validator took 19 to 24 s to vote.

We could not tell the stolen time's share of these from Ferry's own, and fetched only part of the record.

A second trial's build and data were lost with a machine, so nothing of it can be checked. [Later trials](where-the-time-goes.md) measured where the time goes.

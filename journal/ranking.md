# Ranking relays: for each route, or for a source and a group of destinations

## The problem

At the peak about 2,700 segments a second flow, most of a few KiB. A relay's cost is then what each message wakes and
each header's signatures, not the bytes. If every route has its own three relays, one block goes to up to 177 processes,
and up to 59 of them verify the same header. If a whole source has one owner, 60 relays work and 240 idle, and one
process forwards a whole block in series.

## What was tried

All runs had a 32-core EPYC machine to themselves. Each row is one run, so CPU differences under about 15% are noise:
the same build gave 15.5 and 16.8 µs in one window of two runs.

**The full scenarios,** at `382a50a`, with CPU in µs a call:

| Scenario, window | Ranking | Relays' CPU | Ledgers' CPU | On floor | p99 excess | Duplicates |
|---|---|---|---|---|---|---|
| `peak.toml`, peak | 4 groups | 16.4 | 58.1 | 99.53% | 22 ms | 0.00% |
| | each route | 46.6 | 66.9 | 99.70% | 20 ms | 0.00% |
| `relay-loss.toml`, whole run | 4 groups | 19.0 | 72.3 | 99.11% | 75 ms | 0.17% |
| | 4 groups, again | 18.0 | 64.0 | 98.89% | 849 ms | 0.17% |
| | each route | 46.2 | 66.9 | 99.26% | 45 ms | 0.27% |

**The number of groups,** on `experiments/ranking/short-loss.toml`, in its `die` window. The first column is from when
links were still HTTP/2, the second from just before `382a50a`.

| Ranking | Relays' CPU, earlier | Later |
|---|---|---|
| each route | 86.7 | |
| 16 groups | 39.2 | |
| 8 groups, standbys following every cursor | 37.4 | |
| 8 groups | 33.9 | 28.7 |
| 4 groups | 21.7 | 22.7 |

The ledgers' CPU ranged from 86 to 110 µs over the earlier series, mostly with the host and not the ranking. The row
for 8 groups is from its slowest run, and that for 4 from its fastest.

## The choice

Four groups. They cost a third of the relay CPU of ranking each route, and took the total at the peak from 122 to 83 µs
a call, which is the difference between missing and meeting 100. The price is real: a relay forwards 15 routes in
series, and 0.17% more calls missed a block. On `relay-loss.toml` the p99 of single runs does not separate the two,
for the reason in [previews](previews.md). Fewer than four groups were not measured.

With 300 relays there are only 240 units, so nearly half of the relays own nothing and only stand by and sweep. With 10
relays the peak ran at 24 µs a call (8 groups), and `TestBalance` holds the busiest to under 1.5 times the mean.

Groups also made *dozing* possible. Notices of cursors to the two standbys were nearly half of all messages between
relays and ledgers, by count of what each segment causes. A unit's routes share their blocks, so a standby now follows
one cursor for the unit and takes its word for the others.

## Wrong guesses

- I expected dozing to cut the relays' CPU by about 40%, as it does the messages. The one pair of runs shows 10%. A
  notice is the cheapest message; deliveries and sweeps are the rest.
- I first chose 8 groups for balance. Balance turned out not to matter: the whole fleet uses under one core.
- I took the first relays' 282 MiB for a collector set too lazily. That was part of it. Most was the RPC library's pool of
  buffers: each of 60 idle streams came to hold one grown by the hot route ([transport](transport.md)).

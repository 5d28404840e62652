# Placing a trial's ledgers and buckets on hosts

## The problem

A ledger's bucket ran on the host of its first node, which also has its first gateway and its load. Nodes were dealt in turn, so with 25 hosts at a site the fourth hub's nodes came round to the first hub's busiest hosts.
Earlier trials had [missed their target on such hosts](many-members.md).

## The choice

Each ledger now takes the hosts of its site that have the least to do, and its bucket the next. A ledger weighs its share of the calls plus the average share, since blocks have a fixed price.
Hosts for buckets alone would be truer to a provider, but would be more to borrow. This was not measured against dealing in turn.

## What a bucket needs

One hub of seven validators had 1,600 calls a second of 5 KB for 100 s, which is a hub's share of `instant`. It uploaded about 40 KB a call. Its bucket held between 1.3 and 2.6 GiB once pruning had begun, and a node kept under 0.2 GiB.
So memory needs no bound on a host with 16 GiB of `/dev/shm`.

## The rehearsal

`experiments/members/distant.py` ran `instant` cut to nine ledgers, 150 to 300 calls a second and 70 s, on 15 hosts at three sites, on four shared cores. It was the first trial of `archive_ms` and `one_site` on several hosts.
Nothing broke, and no call failed in either run.

| Run | Median | p99.9 in calm | While a host was silent | Slots lost |
|---|---|---|---|---|
| Dealt in turn, before the [eased pace](pace.md) | 0.76 s | 1.3 s | 3.5 s | 6 |
| By weight, with the eased pace | 1.14 s | 2.0 s | 1.7 s | 1,501 |

The second run is likely slower because its pace eased on the crowded cores. In the first, the silent host had a worker's copy and that worker's gateway.

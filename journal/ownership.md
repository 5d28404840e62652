# Ownership: watching progress, or leases

## The problem

When a relay fails, its routes need another within a small part of a block, or their calls are a block late. With 30 of
300 relays lost, a fifth of all calls cross a lost relay on one leg or the other, and the target lets 1% be late.

## What was tried

**Standbys and a sweep,** as in [relays](../docs/internals/relays.md): two relays watch each route's cursor, and everyone now
and then checks all of them.

**Leases by gossip** (`experiments/ownership`): the same relay and the same ranking, over the members that
`hashicorp/memberlist` holds to be alive. It ran with the library's LAN defaults, and tuned to probe every 200 ms. I
chose gossip over etcd because the members have no authority in common to run etcd.

Commit `382a50a`, a 32-core EPYC machine with nothing else on it, one run a row. Cells are calls on their floor, and p99
excess.

| `relay-loss.toml` | die | pause | wake | Latest call | Relays' CPU a call | Duplicates |
|---|---|---|---|---|---|---|
| standbys | 99.6%, 36 ms | 99.5%, 45 ms | 98.2%, 968 ms | 6.5 s | 19 µs | 0.17% |
| standbys, again | 97.2%, 1,060 ms | 98.9%, 30 ms | 98.9%, 926 ms | 6.0 s | 18 µs | 0.17% |
| gossip, defaults | 86.3%, 11.0 s | 70.9%, 12.1 s | 97.2%, 1.0 s | 18.0 s | 70 µs | 0.23% |
| gossip, fast | 95.0%, 2.1 s | 94.8%, 2.1 s | 96.0%, 2.0 s | 6.1 s | 127 µs | 0.18% |

The host was busier during the run with gossip's defaults, which cannot account for seconds. The standbys' windows of
about a second are the hot route's, and also come with no fault at all: see [previews](previews.md). The latest
calls are those of ledgers with 3 s blocks.

| 30 relays 200 ms slow | On floor | p99 excess | Duplicates |
|---|---|---|---|
| standbys | 99.0% | 43 ms | 3.0% |
| gossip, defaults | 94.4% | 2.1 s | 0.0% |

## The choice

Standbys. A lease cannot be short enough: at 200 ms probes the gossip, with the re-ranking that it causes, cost more CPU
than all the rest of Ferry, and p99 was still two blocks late. And a lease never sees a relay that is alive but slow,
or cut off from one ledger. Gossip's one gain is that slow relays make no duplicates.

Smaller checks, on 12 ledgers and 20 relays:

| Case | Result |
|---|---|
| Every relay's traffic 100 ms late | No duplicate once the round trips were learnt, 0.16% in the first 10 s. The wait followed the links. |
| 19 of 20 relays killed | The survivor carried every route. No call was over 4.1 s late. |
| A ledger cut off for 27 s under 8,000 calls/s | In the end the source applied 20,000 outcomes a block, which is its capacity. |

## What failed on the way

- **A fixed wait feeds an overload.** On a machine saturated by a second network, every owner was late. Standbys and
  sweeps piled on: 32% duplicates, and three times the relays' CPU. A false alarm now doubles the wait, a slow survey
  lengthens the sweep's grace, and hurried sweeps can at most double the rate. A later saturated run had 13%; the two
  loads were not equal.
- **A slow owner would make duplicates for ever,** since a standby stands down only for a relay that is in time. So an
  owner that loses three races yields. The 3.0% above is those races and its retries.
- **A relay that wakes has a socket full of old pushes.** Small deliveries go two at a time, so it hears the cursor before
  it has forwarded them all. The `wake` window has 1.3% duplicates.

## Not built

I considered more standbys for busy routes, or for routes whose higher relays are known to be out. A sweep every 250 ms
made that pointless: in the two runs above, of 4.3 million calls, 968 and 97 missed a block that was over 200 ms away,
and extra watchers would cost messages all the time. An idle network of 60 ledgers and 300 relays used 0.71 cores with
that sweep.

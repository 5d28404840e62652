# A connection's streams, a slow disk, and what doctor blames

## A connection's streams

A gateway allowed 4,096 streams on a connection, and 32,768 waits for one peer. So nine seconds of calls to a dead peer took every stream of an app with one connection, and its other requests queued in its own client.

| Option | Verdict |
|---|---|
| A share of each connection's streams for each peer | No. The Go client opens another connection only when one is full, so it would be refused at 2,048 waits where it has 32,768. |
| Send GOAWAY to a connection that is nearly full | No. A bare HTTP/2 session does not connect again. |
| **As many streams as the gateway's shares allow** | Chosen. One set of shares then decides, and refuses explicitly. The old limit bounded no memory, since a client may have any number of connections. |

## A gateway's disk

A gateway syncs before it answers from a block, and found a slow disk only by its lag, after about 10 s. It now stands aside once one block takes 1 s. It does so only if its ledger has another gateway:
a lone one would turn a delay into refusals.

## Doctor

Under a flood `doctor` said to start a worker and a node, and both were running. From outside, a slow ledger looks like a slow worker. So the node that knows now says it: `slow links` if a transaction has waited a second for its turn,
and `slow disk` after four blocks in a row with a sync of 400 ms. Those come before their effects, and replace the advice about that ledger's workers. A process that answers that it does not serve is `not serving`.

A node whose disk has hung for 15 s closes its ports, so `doctor` still calls that one down. Its log and `/readyz` have the cause.

## A minute with no disk

One benchmark had once stopped settling for three minutes on a disturbed machine, and its logs are gone. A stall of every disk was the suspect. So all syncs of three CometBFT ledgers and their gateways were held for 60 s,
under 300 calls of 5 KB a second, on four cores that other tests were using too.

The nodes answered again 1.3 s after their disks. The 18,000 calls that had gathered were through in 15 s, and from then on p99 was 0.5 to 0.8 s, as in calm. That is one run. `harness/disks` keeps a smaller one as a test.
So a stall alone does not cause that collapse, which is still untraced. It followed a burst of large calls, so the [links between validators](pulling-links.md) are the likelier cause.

## A returning hub's memory

A backlog left in full blocks, five a second. A heap profile showed 644 of 672 MB in segments' bodies, which the store keeps until 2 s after their ack. So memory follows the bytes that are sealed in a second.

| `healed-hub-loads-its-backlog-into-memory`, one run each | Memory to save 915 MiB | To drain it | A quiet pair's slowest call |
|---|---|---|---|
| A block's bytes in each block | 276 MiB | 958 MiB | 4.0 s |
| A block's bytes in each second | 286 MiB | 544 MiB | 1.0 s |
| **And a route stops before a large message would overshoot its part** | 284 MiB | 485 MiB | 1.2 s |

The price is that a backlog shrinks by 32 MiB a second by default. A block's own calls are not counted, so no steady flow is limited.
Sealing at twice the rate that saved it was not built: an outage would then take half as long again to drain. The expected-to-fail test had asked for that, and now asks for this bound.

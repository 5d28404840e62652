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

## Not done: a returning hub's memory

A node keeps its last 16 blocks in memory, and a backlog leaves in full blocks. Sealing it at twice the rate that saved it would bound that, but an outage would then take as long again to drain. The right bound is on the bytes
that the store keeps of recent blocks, which was not built.

# Storms of workers and connectors

A tester, a model that wrote none of this code, tried to break what was added for workers and connectors since `56d5d291`. The scripts are in [the patch](../experiments/fault-scripts/README.md).

## What was promised, and what was tried

| Promise | Trial | Result |
|---|---|---|
| A vote counts only on the call that it saw, stock is never oversold, and each vote is released once. | Seven runs of `storms/checker`, with early offers for lone and shared Go workers, deals, long calls and cancels. Validators lied. Nodes, gateways, relays and workers were killed, paused, starved or cut off. | Right |
| An early verdict is the outcome. | The same runs compared each one that two services' streams gave. | Right |
| A ledger comes back from abridged copies. | Four of those runs could draw the loss of a site, one with MinIO. The restores were not counted. | Right |
| A call stalls early only within W4's margin. | Eighteen trials like `worker-expiries`, on both engines, with hung nodes, gateways, relays and copies. | No violation |
| `reserve` runs once and gets one `commit` or `release`. Each row makes one call. | `storm-with-withdrawals` and `storm-of-restores` once each. `storm-of-dozes` four times, through PgBouncer and past a silent host. | Right |
| A signal that ends a doze harms no other statement. | `storm-of-dozes --control`, in which three writers rouse each bank's copies together every 4 s. | No term ended |
| New and old processes work together. | `storm-across-releases`, under rules 6 with mixed nodes, gateways and relay, and under rules 7 with old connectors. | Right |
| A webhook connector whose disk fills delivers every verdict in order. | `storm-of-spools` | **Wrong**, and mended |

The dialer was read, and all these trials used it, but none had a name server. A source that attests two histories was tried only by the Go tests, without load.

## The spool that never drained

While the connector waited for room, up to 32 MiB of verdicts gathered, and they then went in one write. On a disk of 4 MiB that never fitted, so no verdict came again though all earlier ones were delivered. Nothing was lost.
Seeds 2 and 3 were wrong. They and seed 4 are right now that the connector sets `CommitBytes`.

The connector could not cut the batch itself, since a cursor's mark is that of one block, and a decision does not carry it. A bound for all workers would slow those whose commits take long.

## The wrong stalls

The 84 violations of [early offers](early-offers.md) were traced by their author. On one seed of a trial like `worker-expiries`, the build before the fix had 84 wrong stalls and the builds after it none.
A shortened `instant-small` at 9,500 calls a second on 28 busy cores then had none in three runs, with 6,262 to 7,725 calls expired.
That says little: the build before the fix had none there either, and nor did either build in two smaller overloads. Short deadlines show the bug, and overload alone seldom does.

## Checks that their authors had changed

| Check | Finding |
|---|---|
| `TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock` | It and its earlier form each failed six times of six with a relay that doubts a sound adapter, and with one that shuns it. It now excuses a move for silence. |
| `TestADeadConnectionOfHTTP2IsLeft` | It had become weaker, and passed with a renewing transport that lost its pings. It uses the shipped transport again, and bounds the time. |
| `TestAConnectorWorksThroughAPoolAndLeavesAConnectionThatGoesDead` | Its pool now also mutes a doze. It fails with a connector that never gives a statement up. |
| `storm-with-withdrawals` | It looked for a word in the output of `trace`. A cancelled row's key must now be withdrawn with no index, and a new call under it must be refused. |

## Found by reading, and not tried

- A `Vote` that waits for ever, on a stream that a proxy cuts more often than the stall limit, is outlived each time. Its call then holds its pair until its deadline.
- The connector voids an early row by block time, which stays ahead after a clock's jump. A sound call that is also over 10 s late could then be released and reserved again.

# What a fenced cold start asks

## The problem

A [fenced](gates.md) ledger waits for no member, but each of its nodes still asked every node of every member, with a handshake for each. Among sixty members of four validators that is 57,000 questions, and among 300 it is 1.4 million.
`scenarios/power-cut.toml` has the sixty.

## Options

| Option | Verdict |
|---|---|
| Ask only the keepers | No. A bucket may go back with the disks, and a keeper may have been away. |
| Each node asks its share of a member's nodes, as at a start that is not cold, and all its keepers' nodes | [Built](../experiments/shared-questions), and taken out again. A member is asked a quarter as often, but a start can miss a proof, and the gain may be noise. |
| **Ask every node** | It stays. |

With shares, a node that has not been asked counts as one that has seen nothing. That is sound only while the start rests on the bucket. So a node whose gate or archive has not answered for it asks all the rest before it judges.

## The price

A later block that only one of a member's nodes holds reaches only one of the ledger's nodes, which shows it to the others. If that one is down, the start does not learn of it.
That matters only if the bucket has gone back too, and neither keeper has the block.

## The result

The scenario was halved to 30 members with three down, and 15 calls a second. Each row is one run on four shared cores, so the difference may be noise. No call failed.

| Build | Every process served after | The last call that waited was heard after | CPU in those 30 s |
|---|---|---|---|
| Before | 10.7 s | 28.8 s | 109 s |
| After | 8.9 s | 25.1 s | 105 s |

The cores were full for most of that time. From 11 to 19 s after the boot, handshakes were still 27% of the nodes' CPU, and listing the archive 8%.

The whole scenario then ran twice on 32 cores. No call failed, and no command was given. Times count from the boot.

| Build | Seed | Half of the nodes answered | Nine in ten | From every process serving to the last call that waited |
|---|---|---|---|---|
| `ed9050d6` | 64 | 7.2 s | 9.1 s | 3.4 s |
| A few changes later | 7102 | 8.3 s | 10.3 s | 6.2 s |

In the first, every process served after 7 s, and the cores were full for 9 s. So the target of 30 s is met with no change, and the 70 s that were once seen were those of four cores.

## What is left

The questions still grow with the members: each node asks every node of each.

An idle network costs more for each member as it grows. From 35 to 49 s after the start, 15 fenced members used 7.9 thousandths of a core and 94 MiB of private memory each, and 45 used 11.6 and 124 MiB. That is one run of each, and is not traced.
A node's first round of the members for dismissals would still have been going on among the 45, and not among the 15.

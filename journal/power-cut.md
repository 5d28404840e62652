# What a fenced cold start asks

## The problem

A [fenced](gates.md) ledger waits for no member, but each of its nodes still asked every node of every member, with a handshake for each. Among sixty members of four validators that is 57,000 questions, and among 300 it is 1.4 million.
`scenarios/power-cut.toml` has the sixty.

## Options

| Option | Verdict |
|---|---|
| Ask only the keepers | No. A bucket may go back with the disks, and a keeper may have been away. |
| **Each node asks its share of a member's nodes, as at a start that is not cold, and all its keepers' nodes** | Built. A member is asked a quarter as often, and a node reaches four times as many members in its 3 s. |

A node that has not been asked counts as one that has seen nothing. That is sound only while the start rests on the bucket. So a node whose gate or archive has not answered for it asks all the rest before it judges.

## The price

A later block that only one of a member's nodes holds reaches only one of the ledger's nodes, which shows it to the others. If that one is down, the start does not learn of it.
That matters only if the bucket has gone back too, and neither keeper has the block.

## What is left

The questions still grow with the members: each node asks one node of each.

# Quick restores

## The problem

At d3d813ff a restore ran at [0.65 to 0.85](interfaces.md#against-the-release) of the rate of 56d5d291. It stops the old validators and asks twice, and its checkpoints are further apart.

A timing of each step showed that the stops and the second try took about a tenth. Most of the rest was waiting for the disk, and the process used under one core. So those safeguards stay, and the waits have gone.

## The changes

These are single timings of each step, in ms, for the two histories of `harness/interfaces`. The disk was shared, so they swing twofold.

| Change | 80,000 calls of 100 bytes | 400 of 200,000 |
|---|---|---|
| The rebuilt store syncs each file once, when it closes, and not for each block. Nothing uses it before that. | 301 to 189 | 405 to 242 |
| The machine's nodes get their copies at once, eight files at a time. | 197 to 29 | 779 to 201 |
| The history is joined in the store that is still open. Each opening reads the log again. | 56 to none | 48 to none |
| A rebuilt store is not opened to take blocks from old data, if there is none. | 58 to none | 74 to none |

| Not done | Why |
|---|---|
| Hard links in place of copies | The nodes append to those files. |
| Checkpoints more often | Every hub would [pay for that](surveys.md) all the time. |

## The result

`BenchmarkReads/*/restore` ran four times on each build in turn, on four shared cores. The new build's large blocks are [shards](shards.md).

| ms | 56d5d291 | Now |
|---|---|---|
| Small calls | 552, 550, 584, 445 | 307, 527, 444, 393 |
| Large calls | 1,101, 1,158, 1,070, 1,168 | 919, 672, 805, 748 |

Three earlier pairs had only three of the changes, beside a busy disk: 589, 556 and 742 against 313, 2,720 and 577, and 889, 1,317 and 1,366 against 1,013, 1,246 and 1,541.

What is left is replaying the blocks on one core, one more opening of the store, and writing each node's copy.

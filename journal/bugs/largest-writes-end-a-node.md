# The largest writes ended a node

A model held a node to the chart's 2 GiB, and sent its contract 640 calls that each store 4 MB. At a `block_mib` of 96 the node ran out of memory. At the default it reached 1,930 MiB. Every validator runs the same blocks, so all would end together.
A tester, also a model, had read that such a block can also outgrow the 512 MiB that one node copies to another.

**Cause.** Writes count for an eighth toward a block's bytes, so queued work could write 256 MiB by default and 768 at most, and `Send` handlers as much again. The store kept two blocks in each of two generations whatever their size, and more while a checkpoint ran.

**Fix.** Under rules 8 writes count for so much that each kind of handler writes 96 MiB in a block: a third at the default, and in full at 96. What replaces a large value of the same block takes no more memory, and still counts for an eighth. My first version left that out, and three tests of the broker, whose contract rewrites one growing value, got fewer calls in a block. Under any rules, a generation of 192 MiB ends however few blocks it has, and waits for the last checkpoint.

| Peak MiB of the node, one run each | Before | After |
|---|---|---|
| `block_mib` 32 | 1,930 | 830 |
| `block_mib` 96 | ended | 813 |
| `block_mib` 32, under rules 7 | not run | 1,360 |

The same trial ended no process with the largest logs, results, payloads and handlers' calls. The fullest were a relay at 224 MiB and a gateway at 752, both at a `block_mib` of 96. [A relay's backlogs](backlogs-end-a-relay.md) were the other find.

**Cost.** At the default, a contract that writes much to different keys gets three eighths of the runs that it had in a block. Under rules 7, a ledger with a `block_mib` well above the default can still make such blocks.

**Tests.** The story `largest writes` in `broker/golden`, and `TestHugeBlocksStayInMemoryTwoAtATime`.

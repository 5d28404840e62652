# Sweeps

[Replaced records kept a disk at its reserve](bugs/dead-tables-keep-a-disk-at-its-reserve.md). Only the chosen design was built, and the others fell on paper.

| Option | Why not |
|---|---|
| Compact after fewer checkpoints | Every ledger would write more, for the sake of those with small disks. An idle one would still keep its last dead copies. |
| Count dead tables as free | Nothing knows their size, and the disk would really fill. |
| Compact everything at once | It needs room for a second copy of the state. |
| End the generation, to drop the pin | That takes a block, and frees nothing until the whole compaction is over. |
| Pin by a snapshot of Pebble's, and not by its files | Every compaction would keep old versions for it, on every ledger. |
| **Compact 32 MiB of keys at a time, and pin the files anew after each** | Chosen. |

A new pin may show the epoch's own checkpoint. No reader can tell, since that generation is in memory and is asked first. An import replaces more, so it holds the lock that a new pin takes.

What the newest tables overlap is compacted in one piece, and its size is known only at the end. A full disk would end the node, and again at each start. So during a sweep the disk refuses a compaction's next file
once half of the free space is gone and under a quarter of the reserve is left. Pebble then deletes what it wrote. Without that guard the test's disk went 48 MiB below zero.

My first guess was that a compaction would be enough. With the old pin kept, the test's tables stay at four times the state.

A sweep whose first piece does not fit frees nothing. The logs of two generations are not swept either.

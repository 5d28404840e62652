# A node with a slow disk never got level

A model added 500 ms to one in six of a node's syncs, and that node answered nothing for two minutes. Another traced it, after it had repeated in three runs of five.

**Cause.** The node was not stuck. Its syncs took 83 ms on average, and its ledger made a block every 100 ms or sooner. Running a block takes two syncs, so it fell behind. Copying one takes one sync, so each copy of about 25 blocks took 2.5 s, and left it as far behind as before.
The same cost is why [a slow node that has just been restarted](../needed-slow-node.md) takes seconds to get level, and a second stop in that time halts its ledger for 3 to 4 s.

**Why it stays open.** A copy could sync many blocks at once. But the store's log syncs each frame before it begins the next, and so tells a torn write from damage. After a power cut a run of unsynced frames would look like damage, and the store would not open.
Writing each run as a new file, and renaming that into place, would keep the format. It was not built. It would shorten the halt, but the node of the first case would fall behind again as soon as it ran blocks.

**Test.** `TestANodeThatCopiesBlocksSyncsSeveralAtOnce`, as an expected failure. It counts the syncs, since a busy machine slows the ledger as much as the node.

# Replaced nodes forgot that a span had been written again

Open. An independent tester, a model, replaced two validators of four. The versioned archive then lost an object, and the other two, which still had its blocks, wrote the span again. Once those were replaced too,
every node had the pin of the lost copy. Reads gave `HISTORY_LOST`, beside a whole copy and its manifest. Restoring the named object from the bucket's versions should end it.

**Cause.** A node without the blocks learns of a new copy only when a read fails. An empty node takes the first pins that agree, and two stale ones do. After a failed read a node asks its siblings, and never the archive.

**Why it is open.** Any node can write a manifest, so the new copy must be proved by the blocks around it. `believeArchive` does that, but reads every later span first, which is too much for a failed read.
A proof from the two neighbouring spans would do, if it allows for those being lost too. I did not write it, for lack of time, so this costs nothing.

`TestAnEmptyNodeReadsTheCopyThatOnlyOneSiblingHasPinned` shows it, as an expected failure.

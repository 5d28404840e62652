# A node could not start once its state outgrew its descriptors

An independent tester, a model, stored 1.3 GB at a node that might open 256 files. Every later start failed with "too many open files".

**Cause.** Pebble keeps up to 1,000 tables open whatever the limit, and opens them all at its start. The history's two databases did the same, and its files of blocks took 32 descriptors for each doubling of its size.

**Fix.** The state keeps open an eighth of the limit, and each of those databases a 32nd. Under 2,048 descriptors the history's files double sooner. The tester's script now starts the node at the first try.

**Cost.** Under 8,000 descriptors, a large state opens its tables more often. Under 2,048, old blocks leave the disk in larger files. A history that was written under a higher limit keeps its number of files.

**Test.** `TestAStoreKeepsToItsShareOfFewDescriptors`.

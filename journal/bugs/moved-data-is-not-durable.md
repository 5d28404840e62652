# A node built on files that had not reached its disk

An independent tester, a model, copied each node's data to a new disk, made a call, and cut the power. No node started again.

**Cause.** A start synced the files that it wrote, and not those that it only read.

**Fix.** A start first syncs every file and directory of the node's data and state. That costs one sync for each file.

**Test.** `TestAStartSyncsEveryFileThatItBuildsOn` covers the sync. Only the tester's script cuts the power of a whole node.

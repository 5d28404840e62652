# A node on a slow disk never started after a burst

An independent tester, a model, left a log of 150 MB, held the disk to 4 MB/s and restarted the node. It said that the disk did not answer, and started afresh without end.

**Cause.** A start writes its logs again, in one write and one sync each, and the watch for hung disks gave a sync 15 s whatever it had to write. A merge of apps' keys, the history's tail and a copy of the state had the same mistake.

**Fix.** It is in the watched disk, so it covers every file. That writes in pieces of 4 MiB, and before each it has the kernel start on the last and finish the one before. No sync then has over two pieces to wait for.
A longer limit for a larger sync would have noticed a hung disk later, and would have had to guess the disk's speed.

The kernel tells only one caller of a failed write. So a sync also reports what such a step was told, or a checkpoint could trim the log behind a history that was never written.

With the tester's script the node is ready after 39 s, of which the disk needs 37.

**Cost.** One `sync_file_range` for each 4 MiB on ext4, and one `fdatasync` on other file systems. It was not timed. A disk that gives a file under 0.6 MB/s can still count as hung.

**Tests.** `TestASlowDiskIsNoStallHoweverMuchOneSyncHasToWrite` and `TestASyncReportsTheFailureThatAWriteWasToldOf`.

# A backup could not be brought up to date once the nodes had let go of its last block

An independent tester, a model, repeated a backup after 19 MB of results. Each run waited out its time and failed.

**Cause.** The seam before a copy of the state was proved only from the nodes' disks.

**Fix.** The block after the seam proves it, and the backup has just taken that from the archive.

**Test.** `TestTheBlockThatWasCopiedAfterASeamProvesIt`.

# A rehearsal added its blocks to the real ledger's backup

A tester, a model, ran the usual `backup` on a rehearsal's machine that had the real backup mounted. The directory took the rehearsal's blocks and generation, so the real ledger could neither repeat it nor restore from it.

**Cause.** The rehearsal's history goes on from the backup's, and nothing asked whose the directory was.

**Fix.** A rehearsal's machine refuses a directory that has blocks and is no rehearsal's. It marks a new one before it copies anything. That costs nothing.

**Test.** `TestARehearsalLeavesTheArchiveAndThePeersAlone`.

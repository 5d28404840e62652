# A hole failed listings that began long after it

An independent tester, a model, gave each node a new disk on a ledger with one block that was damaged everywhere. Every listing that began between that block and the new disks then failed
with `HISTORY_LOST`.

The index dates a hole by the next block that it can read. It met the hole while the next ones were still being copied, and took the first block after the gap.

It now waits for them. `TestAHoleIsNotDatedByABlockBeyondAGap` shows it.

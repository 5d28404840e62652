# A lone node with damaged pins served a false history

An independent tester, a model, followed the runbook's "Frozen peer" on a simulated ledger with an archive, and later flipped a bit in `pins/`. A listing then succeeded
without a settled call. With one object lost in place of the freeze, every earlier call was `HISTORY_LOST`, and archiving stopped.

Without pins a node walks the archive back from its own blocks. On a simulated ledger any block follows any other, so the walk took the copy that was written last, and still
stopped at a loss. Such a node now walks only through spans that have two copies, and [tells them apart by time](../pins.md). Refusing every such span would have lost each one that
was ever written again.

A lost *manifest* still stops such a node's archiving until it is restored, and the log names it. The tests are in `internal/storage/history/rivals_test.go`.

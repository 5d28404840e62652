# A watermark from a backup stopped a simulated ledger that has an archive

An independent tester, a model, found it with real processes. The manual allows an old watermark beside the latest data. Once its block had gone to
the archive, the node exited with `no such block`.

The start compared the mark with that block, and read only the node's own disk.

A mark below the first local block is now taken: the data is far past it, and the search for later blocks still runs. Such a mark is not compared with
the archive, which may be down or wrong. `TestAWatermarkFromABackupIsTakenOnceItsBlockIsArchived` shows it.

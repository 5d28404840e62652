# One failed sync and a restart left a hole under confirmed blocks

An independent tester, a model, found it on ext4 over a thin volume whose pool was full for a moment. The node exited as it should,
was restarted, and confirmed more calls. At the next mount its log was corrupt for good, on all four validators if they shared the pool.

After a failed writeback Linux keeps the page and marks it clean. The store read the frame from there, its sync had nothing to write, and
it counted the block as durable. The end of the history and Pebble's manifest were trusted in the same way.

`Open` now writes all three again in place, once it has checked them, and syncs. Syncs of a history file also take turns and keep their
first failure: the kernel tells only one of two callers, and the other would have gone on to delete the log. That one was found by reading.

Dropping the cache with `FADV_DONTNEED` was not tried, since it is only advice. Rewriting as each file is read was the first design, and would
have made a faulty read permanent.

A start now writes the log once more, which is usually under 30 MB. `TestAFailedSyncAndARestartLeaveNoHole` fails each sync in turn, on a disk
that behaves as Linux's does. `TestAFailedSyncOfTheHistoryFailsEveryLaterOne` shows the second cause.

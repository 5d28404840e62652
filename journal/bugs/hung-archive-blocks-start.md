# A hung archive directory kept nodes from stopping and starting

An independent tester, a model, found that no node ended on SIGTERM while the mount hung, and that a restarted ledger waited for it.

Closing the history waited for the archiver, which waited for the file system. It now [abandons that call](hung-archive-stops-live-calls.md), as
`TestCallersAbandonADirectoryThatHangs` shows. The start is the [search for later blocks](../later-blocks.md).

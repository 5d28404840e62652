# Reads of a hung archive directory used up a node's requests

An independent tester, a model, paused the server of a mounted archive. Each old look-up kept a thread and a request for good, until live calls failed.

Calls to the file system ignored their context. They now run on at most 32 goroutines, which callers abandon, at the cost of one more copy of each object.
The fixed 30 s for reading a block became 30 s of silence, so a slow read finishes. `TestCallersAbandonADirectoryThatHangs` and `TestOnlySilenceEndsARead` show it.

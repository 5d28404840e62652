# Opening a store: check, and then change

Three losses came from `Open`: it trusted the kernel's cache, and it deleted and truncated files on the word of others that it had yet to check.

It now has two halves. The first only reads: the format, the list of runs, Pebble, the keys, the log and the end of the history. It collects the
bytes that may not be durable. The second writes those again, opens Pebble for writing and deletes what a crash left.

| Choice | Why |
|---|---|
| The first commit begins the next log, and not `Open` | The engine checks its watermark after `Open`. A new log would cut off a block that the operator could still mend. |
| An interrupted import is finished within the first half | Its mark has a checksum, and says that the log no longer counts. Only a node with peers imports. |
| No new checksums | `format` and `runs` can be checked against the frames and the names of files. That protects existing data, and the last release can still open it. |

# A node went on confirming calls after one of its files was deleted

The project's own notes had this as a known gap. After each block the store looked only for its present log, `format` and the `state` directory. A deleted table,
file of keys, history file or earlier log stayed readable through its descriptor, so calls were confirmed that a restart could not find.

The store now looks for every file that a restart needs, whenever one of its three directories has changed. Listing them after every block would grow with the state.
A compaction may delete a table between the listing and the look, so a file counts as missing only if a second listing still needs it.

A block costs one `stat` more, and a checkpoint or compaction one for each file, twice. See `TestNoBlockIsCommittedOnceANeededFileIsDeleted`.

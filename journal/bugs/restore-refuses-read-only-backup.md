# `restore` wrote to its source, and refused one that was read-only

An independent tester, a model, found it with real processes. It asked whether another process was using a read-only backup. Worse, a damaged backup
could be changed by the attempt, and as root it left files that the node could not read.

It opened the source as a store, which locks, repairs and writes.

It now holds the source with a read lock, copies it into the first node's directory, and opens only that copy, which becomes that node's data. Files
are streamed, where each was read whole. What root has made is handed to the directory's owner. A refusal now costs one copy.
`TestRestoreLeavesItsSourceAloneAndItsCopiesToTheirOwner` shows it.

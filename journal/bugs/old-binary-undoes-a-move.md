# Release 0.7.0 undid a move of the bucket

A tester, a model, ran `ferry admin archive` under rules 7, and put 0.7.0 back. The node ended off-site blocks without a word, or returned to a bucket that had been deleted.

**Cause.** That release goes by the network file unless it withholds the archive, and a move leaves the file alone.

**Fix.** Before a node goes by a note with an edition, it adds a mark to its record of the network's name. Release 0.7.0 then refuses to start, before it opens any data, and its error prints the mark, which names the release that is needed.
A higher format of the store would have been lost with the data directory, and would have spread in backups. A node cannot mend the network file, which may be shared or read-only.

**Cost.** After a move there is no way back to 0.7.0. A kit lacks the mark until its node has run this release, so 0.7.0 still restores by the kit's network file.

**Test.** `TestAMovedNodeKeepsTheReleaseBeforeFromStarting`.

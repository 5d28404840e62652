# A node that had answered with a gap waited again after each restart

An independent tester, a model, upgraded a ledger with an archive one node at a time, and gave two nodes new disks. With a third down, it restarted those two, and neither answered
again. With the archive hung in place of that, a restarted node was silent for 182 s.

A node that keeps every block answers without those that its siblings let go of, and knew which only in memory. So each start asked the siblings again, and one that had a span and one
that lacked it left that undecided. The question also came after the archiver's pass, which waits 30 s for each span of a hung archive.

The height is now in `pins/`, and applies as soon as the history opens. Forgetting the gap in the store would have been as lasting, but deletes whatever the node has before it.
`TestANodeThatHasAnsweredWithAGapWaitsForNobodyToDoSoAgain` shows it.

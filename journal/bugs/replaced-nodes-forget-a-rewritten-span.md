# Replaced nodes forgot that a span had been written again

An independent tester, a model, replaced two validators of four. The versioned archive then lost an object, and the other two, which still had its blocks, wrote the span again. Once those were replaced too,
every node had the pin of the lost copy. Reads gave `HISTORY_LOST`, beside a whole copy and its manifest.

**Cause.** A node without the blocks learned of a new copy only when a read failed, and then asked only its siblings. An empty node takes the first pins that agree, and two stale ones do.

**Fix.** After a failed read a node also tries each manifest in the archive and each sibling's pin. Anybody may have written those, so it proves the copy:

| Part of the copy | Is proved by |
|---|---|
| Each block's statements | The next block's, back from one that is on the node's disk or read by its pin. If that span is lost too, it is proved first. |
| Each block's time and events | Its statements together with those of the block before. For the first block, any copy of the span before will do. |
| Attestations | The validators' keys. No block commits to them. |
| The summary | Nothing, so the node makes its own. |
| Timings and counts of work | Nothing. They differ between nodes, and no copy was ever compared in them. |
| A hole, or a block of rules 1 | Nothing, so the copy is refused. |

That alone would mend new disks, but not new machines. A manifest opened only if a present node had written it, and its key is sealed only for the nodes of its time. So the search opens those of any writer,
and the pass that follows each change of nodes looks for a second copy without waiting for a read, and publishes it for the present nodes.

**Bounds.** A span has at most two copies a node to try, and a forged one is dropped at its last false block, reading backwards. Four searches run at once. One that finds nothing is not repeated for nine times as long
as it took, up to a minute, for any span that it passed. A reader waits 10 s, then gets `UNAVAILABLE`, and the search goes on. My first version asked the siblings before it tried anything, which took 2 s a step while one hung. They now come last.

**Cost.** In that pass a node reads every manifest slot of each span that it lacks, where it read one or two, and reads the span once if there is a second copy. Proving a copy reads it three times.
A read of a span that is lost for good takes 2 s longer while a sibling hangs.

`TestAnEmptyNodeReadsTheCopyThatOnlyOneSiblingHasPinned`, `TestNodesThatAllPinLostCopiesFindThoseOfANodeThatLeft` and `TestANewCopyIsHandedOnThoughNobodyReadsIt` fail without the fix.
`TestP3NoForgeryTakesThePlaceOfALostCopy` tries the forgeries, and `TestFailedReadsCauseFewSearches` the bounds. Four validators with MinIO lost two spans, and gave `HISTORY_LOST` before the fix. With it they
listed all 265 calls: after new disks, after new machines, and after one writer and all that it had sealed for were replaced with no read between.

**What cannot be fixed.** The catalog has since come to prove each block by itself. In a span from before rules 5 that it has yet to enter, a copy next to a block that is lost for good is refused whole, unless enough nodes have pinned it. Without the block after it nothing ties it to this history, and without the block before it a liar could
change its first block's events. No attested byte is left that tells the true copy from that forgery, so refusing both is the only right answer. By reading, a new machine could also overwrite the only manifest of the new copy before another node has
read it, if it takes over the slot of the only node that pinned it. In both cases the lost object must be restored from the bucket's versions.

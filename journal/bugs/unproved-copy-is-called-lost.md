# A block was called lost while its second copy awaited proof

An independent tester, a model, put old `pins/` back on four validators and looked up an old call without a pause. In both runs it got `HISTORY_LOST`, which says never to retry, and the outcome half a second later.

[The archiver must take such a block for lost](search-and-archiver-wait-for-each-other.md), and apps shared its read. They now get `UNAVAILABLE` while the node has no later block by which to prove the copy. Three runs of the tester's case gave that.

**Cost:** beside a forged copy, a block that is lost is `UNAVAILABLE` for as long. A copy whose next span is lost too is [another matter](replaced-nodes-forget-a-rewritten-span.md).

`TestNodesWhosePinsEndWithALostCopyArchiveOn` checks it, and was seen to fail without the fix.

# The search for a second copy and the archiver waited for each other

An independent tester, a model, found this in the [fix for rewritten spans](replaced-nodes-forget-a-rewritten-span.md), before its release. Four validators got back their `pins/` from a backup. The last span
that those named had since been lost, and written again. They archived nothing more, and later archived blocks were `UNAVAILABLE`. Before that fix, two spans were `HISTORY_LOST` and the rest went on.

**Cause.** With nobody to vouch for it, a span is pinned only if it follows the block before. That read failed, and its search found the new copy, which only the next span's pin could prove. The read then said
"cannot tell yet", on which the archiver tries again, where it passes over a loss.

**Fix.** While the search has no later block to go by, the read reports the loss. The archiver passes over one span and pins the rest. A later search then proves both spans from those.

**Cost.** The node may log a loss that it then mends. At first [apps heard of it too](unproved-copy-is-called-lost.md). An archive so slow that the search needs over 10 s
to find the second manifest still holds the archiver up, until it is faster.

I first meant to take the block before from any copy. But a rotation in the lost span is fetched by the same read, and the next span cannot be verified without it.

`TestNodesWhosePinsEndWithALostCopyArchiveOn` was seen to fail without the fix. It also showed that a pin from a search did not wake the indexer, which then waited for the next block. It does now.

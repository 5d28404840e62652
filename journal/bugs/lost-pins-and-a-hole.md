# Without pins, a hole or a lost manifest stopped the way back through the archive

An independent tester, a model, deleted `pins/` on a CometBFT ledger of one node, whose archive had a hole. All before the hole was `HISTORY_LOST`, and nothing was archived again.

Such a node walks back from its own blocks, each of which commits to the one before, and a hole breaks that chain. A lone node now crosses it if the span has only one copy, since nobody
else writes its archive. `TestALoneNodeWithoutPinsReadsBackPastAHole` shows it.

Spans were also pinned strictly in order, so one that could not be had stopped the archive for good: a lost manifest on a lone node, or a hole on several. Such a span is now left unpinned, and the pass that tends the archive
pins it once it is back. I had thought that this needed a pin to stand for the loss, which must never be published. No pin at all does the same. The first span after it is checked against any copy of the block before, since it commits to that.

It costs a look for each lost span at every start, and one a second while any is lost. A node that has lost its index too cannot index past such a span, so its listings scan until that is restored, [from their own time on](lost-span-fails-todays-listing.md).
If the lost span is the one in which the disk's blocks begin, those are its only copy, and no later block can leave the disk before them.

`TestALoneNodeWithoutPinsArchivesPastALostManifest` and `TestNodesWithoutPinsReadAndArchiveTheSpansAfterAHole` show it. I saw both fail without the fix.

**No fix is possible for the rest,** which concerns only spans from before rules 5 that the catalog has yet to enter. Several nodes that all lose their pins cannot read the span that has a hole, nor those before it. One of them could write a false hole, and put a drill's blocks before it, which the same keys have attested. Only the lost block
tied the earlier ones to this history, and the events of the next are stated together with its commitment. Any f + 1 nodes' pins avoid that. Without them the true archive and the forged one look alike to every node, so to read either is to risk a false answer.
Such a read is `UNAVAILABLE`, and the copy is kept. `TestP3WithNoGoodPinOnlyTheOldCopyThatLeadsToTheNodesOwnBlocksIsRead` shows that.
The [proof of a rewritten span](replaced-nodes-forget-a-rewritten-span.md) does not help: it goes back along the same chain, from a pin or a block on the disk, and these nodes have neither before the hole.

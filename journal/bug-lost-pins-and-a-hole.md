# Without pins, a hole or a lost manifest stopped the way back through the archive

An independent tester, a model, deleted `pins/` on a CometBFT ledger of one node, whose archive had a hole. All before the hole was `HISTORY_LOST`, and nothing was archived again.

Such a node walks back from its own blocks, each of which commits to the one before, and a hole breaks that chain. A lone node now crosses it if the span has only one copy, since nobody
else writes its archive. `TestALoneNodeWithoutPinsReadsBackPastAHole` shows it.

Two cases remain, each with a test that is expected to fail. Neither gives a wrong answer or deletes anything.

- Several nodes that all lose their pins cannot cross a hole, nor then pin any later span. One of them could write a false hole, and put an earlier ledger's blocks before it.
  Any f + 1 nodes' pins avoid that. See `TestNodesWithoutPinsReadBackPastAHole`.
- A lone node that has lost its pins and one manifest reads the other spans, but archives no more, since spans are pinned in order. Restoring the manifest cures it.
  I did not build a pin that stands for a lost span: it must never be published, must give way when the manifest is back, and earlier releases would take it for a true one.
  See `TestALoneNodeWithoutPinsArchivesPastALostManifest`.

# `restore` took data that lacked old blocks

An independent tester, a model, stopped a ledger while a new spare had the state and was still copying the history. That data was the latest, so `restore` gave it to
every node, over a whole copy. The nodes signed new blocks and none ever answered, since each waited for the history. The whole copy was then refused as old.

**Cause.** `restore` compared only last blocks.

**Fix.** It closes the gaps in its staged copy from the data of this machine's nodes, if that leads to the block after the gap. What is left must be in the archive, or be
what the node had already answered without, as after the archive lost a span. Otherwise it changes nothing. A plain refusal was the first idea, but such data can be the only
copy of the last block.

**Cost.** Data with a gap is refused while the archive does not answer, and on a machine that lacks the old blocks, though nodes elsewhere might have supplied them.

`TestRestoreGivesOutNoDataThatLacksOldBlocks` failed without the fix. It has no archive. The tester's script passes with one that lacks the end of the gap.
No run has yet had a gap that the archive holds whole, or one that the node had answered without.

While this was tested, `TestALedgerComesBackFromOneNodesDataAndFromNoOlder` failed once, in a check that comes before the new one. It wants the first node's watermark named, but
the other three could make every block while that node caught up. The test now stops one of them for a further call, and its checks are as they were.
A first version did so for the call that it already had, and tried that until it passed. A second reader, a model, put back its one try and its exit code.

## A gap that the archive holds, and a damaged block

A second tester, a model, found two more ways to a ledger that never answered.

- **The archive held the gap, and the ledger made no empty blocks.** Nodes go without a span only 128 blocks after its end, and they made none, since they answered nobody. `restore` now notes the gap as covered in the copy's pins.
  The restored nodes then take those blocks from the archive alone, even if a node elsewhere has them.
- **The only copy of the old blocks had one damaged.** `restore` refused the latest data for its gap, and that copy as old. If neither another node here nor the archive closes the gap, it now takes such a block as a hole, as a node does.
  A sound copy on another machine is not looked for. That fix had [two faults](restore-fills-a-gap-from-one-copy.md) of its own.

`TestRestoredDataGoesWithoutItsNewestArchivedBlocks` and `TestRestoreTakesOldBlocksFromAroundADamagedOne` were seen to fail with the fixes switched off. The first tests the note alone: the whole command was run only with the tester's script.

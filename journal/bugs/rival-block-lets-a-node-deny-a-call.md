# A node that had begun a rival block denied a saved call

A tester, a model, saw it once in about twenty runs, for 40 s, and could not repeat it. The nodes had been put back to a snapshot, and had gone on without their buckets.

**Cause.** Before a denial, a node looks for a copy of its next block. It counted from the last block that it had begun. So once old data had decided its own block of the height that saved the call, the node looked one further, and found nothing. That needs the true history to end at just that height, and the nodes to stay up, which they did [with a bucket each](own-buckets-hide-a-rival.md).

**Fix.** It counts from the last block that is attested, or whose name it has taken itself.

**Cost.** A denial may wait for a copy that is on its way, for up to a second.

**Test.** `TestANodeThatHasBegunARivalBlockDeniesNoCall`. It was not repeated on running programs.

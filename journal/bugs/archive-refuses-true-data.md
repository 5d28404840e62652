# A false history kept the true data from starting

An independent tester, a model, found it with real processes. A stale copy ran until it was frozen, and archived a span. The runbook's next step, to
put the true data back, was refused for a later block. A peer that took a false segment did the same, which was known.

Any attested block of a greater height counted, whichever history it was of.

The archive now also shows its block at the data's own height. If it has only another, newer one, it follows a second history, and is passed over.
Where a source cannot show that, `ferry vouch` disowns the blocks made so far. See [two histories](../later-blocks.md#two-histories).

I first meant to ignore any later block that does not continue the data. That would also have let the false history start beside the true archive.
`TestOnlyTheSecondOfTwoHistoriesIsStoppedByTheOther` and `TestAnOperatorsWordCoversOnlyTheBlocksAndTheDataOfItsTime` show it.

[Generations](../generations.md) have since replaced this.

# Two ledgers' handlers waited for each other's long places

The model that designed [long places](../long-places.md) named it. With full windows both ways, each `Abandon` held a place until it had made a long call back, which needed a place that the other's `Abandon` held.

**Still open.** To save such a call without a place [was tried and undone](../insisting.md). `TestL1TwoLedgersAbandonHandlersDoNotWaitForEachOther` shows it, as an expected failure.

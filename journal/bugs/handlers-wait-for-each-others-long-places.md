# Two ledgers' handlers waited for each other's long places

The model that designed [long places](../long-places.md) named it. With full windows both ways, each `Abandon` held a place until it had made a long call back, which needed a place that the other's `Abandon` held.

Under rules 6 such a call is [saved without a place](../insisting.md), and takes one as it is sealed. `TestL1TwoLedgersAbandonHandlersDoNotWaitForEachOther` shows it.

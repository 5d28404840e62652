# Two ledgers' handlers waited for each other's long places

The model that designed [long places](../long-places.md) named it. With full windows both ways, each `Abandon` held a place until it had made a long call back, which needed a place that the other's `Abandon` held.

To have such a call wait without a place was tried and undone. Under rules 8, once the window has stood still for 10 s, it is [saved as expired](../insisting.md#rules-8-a-call-that-cannot-wait-is-saved-and-rolled-back) and needs none. So the call is rolled back, and the `Abandon` ends.
`TestL1TwoLedgersAbandonHandlersDoNotWaitForEachOther` shows it.

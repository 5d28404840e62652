# A restart or a missed scrape paged for old or quick calls

An independent tester, a model, restarted a node, and later had one scrape fail. Each paged five minutes after the last late call.

The rules compared two samples, looked for a restart in each bucket alone, and counted a series whole if the older sample was missing. By reading, a node that caught up counted old blocks' calls as new, and a simulated ledger that rested was called halted.

A series now counts whole only if any of its buckets has fallen, or a scrape that succeeded lacked it. `increase` lost: it extrapolates two late calls to more than two, and needs three times as many series to see the first ones. Nodes leave out old blocks, and say whether they may rest.

`TestLateCallsPageOnlyInTheFiveMinutesAfterThem`, `TestANodeThatCatchesUpCountsNoOldCallsAsNew` and `TestALedgerThatMayRestForEverIsNotHalted` failed without the fix.

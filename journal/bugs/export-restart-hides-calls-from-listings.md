# After a Cosmos chain restarted from an export, listings by time left out calls

An independent tester, a model, restarted a chain while calls flowed. A quarter of the listings with `since_unix_ms` were then short.

The module recorded the [genesis time](export-restart-expires-the-trust-root.md) for one block, and the history searched block times as
if they were sorted. It no longer records such a time, but chains that have restarted have that block for good.

So the index now files each span under the latest time up to its end, and searches a span from its start. An existing index is refiled once, at
its first opening, which reads one entry for each 64 blocks. Having the adapter correct the block's time was rejected: the span's summary in an
archive would no longer match. A call that ended in that very block was in no period's listing, so the gateway counts the block at the time of the
one before.

`TestABlockWhoseTimeFellHidesNoOther`, `TestAnEarlierIndexOfFallenTimesIsMended` and
`TestACallInABlockWhoseTimeFellIsListedInOnePeriod` show it.

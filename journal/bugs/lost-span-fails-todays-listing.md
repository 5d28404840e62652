# One lost span made today's listing HISTORY_LOST

An independent tester, a model, deleted a node's `index/` and `pins/`, and one old manifest. A listing of the last minute then failed for a block that was far older.

The index [stops at such a span](lost-pins-and-a-hole.md), and a search by time started at the first block that was not indexed.

It now bisects the rest by the times on the node's disk and in its pins, and passes over whatever comes before a block that is too early. Indexing the span as unread would have lost its summary for good, although it may be restored.
It costs a few dozen local reads for each search, and only while the index waits for an archived block.

`TestALostSpanThatIsNotIndexedIsNotNamedForLaterTimes` shows it, and I saw it fail without the fix.

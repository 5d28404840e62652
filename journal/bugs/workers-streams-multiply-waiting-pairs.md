# A token's streams of offers multiplied its service's waiting pairs

The model that made [the table of bounds](../../docs/review/bounds.md) found it by reading. It was not shown on real processes.

**Cause.** Each stream keeps a record of some hundred bytes for each pair that waits at its service, and a token may open 32,768 streams.

**Fix.** All streams share 2,097,152 records. A stream that gains some ends as `GATEWAY_FULL` if its service's other streams have more than is free. A service's only stream is never ended, since its callers' windows bound it.

**Cost.** With 100,000 pairs waiting, one gateway serves eleven copies of a worker.

**Test.** `TestAServicesStreamsKeepOnlyItsShareOfRecordsOfPairs`, which fails without the fix.

# A token within its limits ended a gateway at the chart's memory

A model found it while it ran [one party at its worst](../accounts-of-memory.md#one-party-at-its-worst). Held to the chart's 512 MiB, a gateway ended seven times in five minutes.

**Causes.**

- The limits count requests, waits, connections and bytes, and each was chosen alone. Together they need about 8 GiB, and the gateway did not know what it had.
- HTTP/2 keeps up to 4 MiB for each stream that is not read, and no account knew of that. The test for this fix found it.
- A call stream kept the room for its largest batch for as long as it was open.

**Fix.** The chart tells a gateway its memory in `GOMEMLIMIT`, and requests 1 GiB. [The gateway measures what it keeps](../accounts-of-memory.md#a-gateway-that-knows-its-memory), and no token may hold more of any kind than is still spare.
Input slows while the collector is behind, and a stream that is held back is reset while nothing is spare. Streams share their room for batches.

**Cost.** The chart asks for twice the memory. Within that, one token has about 6,000 streams or waits, where the limits allow 32,768. A gateway with no `GOMEMLIMIT` is as it was.

**Test.** `TestATokenWithinItsLimitsFitsTheMemoryThatTheChartRequests`. Without the fix the gateway took 2,153 MiB in its first seconds.

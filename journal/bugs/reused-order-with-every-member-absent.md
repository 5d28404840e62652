# With every member absent, an order could be used twice

It was the limit of [an earlier fix](reused-order-revives-given-up-calls.md), which asked only the members whether an order had been used.

**Fix.** A restore also looks in the archive for a generation in which those very validators have made a block.

**Test.** `TestTheArchiveShowsThatAnOrderWasUsedThoughNoMemberDoes`.

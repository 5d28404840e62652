# Two faulty relays stopped all of a member's documents

**Found by** an independent tester, a model.

**How it showed.** They asked each of four nodes for a document eight times, and did not read. The gateway then lent nothing to anybody.

**Cause.** Each node shares out its errands among the relays, but the gateway had 64 loans for all nodes together.

**Fix.** Each node has room of its own. Only 64 loans read ahead, and any more hold one part each, so hoarding costs the others some speed.

**Test.** `TestOneNodesErrandsTakeNoRoomFromAnothersAndEndWhenCalledOff`.

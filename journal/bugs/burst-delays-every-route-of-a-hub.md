# One route's burst delayed every route of a hub

A model found it in a trial of `instant` at full size. Beside a manifest, a hub's blocks grew to 45 MB and 2 s, and every payment waited for three of them.

**Cause.** A proposer took all that waited, up to `block_mib`. A long block left a larger one to follow.

**Fix.** [A block has a measured room, which routes share.](../bounded-blocks.md) It costs a full hub a sixth to a third of its rate, and the burst waits longer.

**Tests.** `TestABurstGetsOnlyTheRoomThatOtherRoutesLeave_R9`, `TestABurstGoesInSeveralBlocksAndInOrder_R9`, `TestAFullLedgerKeepsItsTurnShortAndItsRateHigh_R9`.

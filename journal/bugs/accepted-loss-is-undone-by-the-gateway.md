# A gateway stopped a ledger whose loss had been accepted

An independent tester, a model, followed the manual with `--accept-loss`. When a gateway that had survived started, every node exited with `two histories`.

**Cause.** The gateway showed a lost block, and nothing recorded that the operator had given it up.

**Fix.** Such a restore begins a generation whose name ends in `-lossy`. Its nodes heed a gateway only for blocks that are no older than the generation's first. A vouch would have done too much, since it also disowns what peers and nodes show.
A time in the name would have differed from machine to machine.

**Test.** `TestAGatewayDoesNotUndoALossThatWasAccepted`.

# Receipts for old calls hid a route that nobody carried

**Found by** an independent tester, a model.

**How it showed.** A call expired beside a sound relay, while the peer worked off an earlier backlog.

**Cause.** Any receipt counted as payment of the whole debt, and each new segment restarted the wait for an ack.

**Fix.** While a segment is unacked, only a later ack pays, and no segment puts off a wait that has begun. It costs nothing.

**Test.** `TestR16ReceiptsForEarlierCallsHideNoSegmentThatIsStuck` and `TestR13LaterSegmentsPutOffNoSummons`.

# Backlogs ended a relay

A model held each process to what the chart requests, and let a relay return to 36 routes with 20 MB each. Free, it took 501 MiB. With 256 it ended at once, as each restart would have.

**Cause.** Each route had bounds of its own: a read of 4 MiB, 8 MiB held and 16 on their way. Nothing bounded their sum.

**Fix.** The chart tells a relay its memory in `GOMEMLIMIT`. Routes that hold or read much share a tenth of that equally, for each of those three. A read states its room, and the node keeps to it. The relay's live heap was then 45 to 70 MiB.

| Option | Why not |
|---|---|
| One account, in which reads wait | A few slow destinations or hung sources would hold all of it, and stop the routes between others. |
| Turns that lapse after a time | A relay that is short of CPU finds every read slow, and the bound is gone when it is needed. |
| **Equal shares, and no waiting** | Chosen. A slow ledger can only make the shares smaller. |

The first build had a live heap that fitted, and 259 MiB mapped. The runtime's limit was 72% of the memory, which leaves too little for the program itself when that is small. It now leaves 96 MiB, and the relay's peak is 202 resident and 231 mapped.

**Cost.** Those backlogs took 17 s, and 12 s with no limit, one run each on a busy machine. One route has at most 25 MiB on its way in the chart's memory, where it had 64. A route always gets one segment, so hundreds of backlogs of the largest calls still need more.
A node of 0.7.0 ignores the room. With no `GOMEMLIMIT` nothing changes.

**Tests.** `TestR16BacklogsShareTheRelaysMemoryAndThenGiveItBack` and `TestAReadBringsWhatItsRelayHasRoomForAndASegmentAtLeast_R13`.

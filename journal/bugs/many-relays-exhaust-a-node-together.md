# Many faulty relays together exhausted a node's memory

An independent tester, a model, had sixteen relays each leave messages of 8 MB half sent. A node grew from 95 to 1,135 MiB, and ended under a cap of 1 GiB.

Each relay kept within [its own account](relay-reads-exhaust-source-memory.md), and nothing bounded the sum. One member may list sixteen.

Charges cannot be added up: an idle stream is charged 16 MiB, so 300 sound relays owe 4.7 GiB. `ferry/1` now reports what each call does hold, from a message's header until it has been handled, and from
an answer's `Send` until it is written. One member's relays may hold 128 MiB, and all 256 MiB. Past either, the member that holds most loses the largest connection of its largest relay. A refusal would have
let the faulty keep the sound out.

| Under a cap of 1 GiB, one run each | Before | After |
|---|---|---|
| The tester's case | out of memory | 492 MiB |
| 16 relays of no member that dial again for 25 s | out of memory | 560 MiB, and all 32 calls of a sound relay settle |
| The same with 64 | out of memory | 630 MiB, and all 7 settle |

Not counted are an answer while it is built, and a stream's outbox. Sixteen relays that read nothing of a backlog took under 300 MiB, before and after.

Sound relays behind a slow uplink stay far below the bounds, since [reads are fitted to their pace](../slow-links.md). After a cut, twelve drained 3 MB on each of 30 routes at 6 MB/s in 26 s, and held 23 MiB at most.
A build with bounds 32 times lower closed 125 connections in that case, and also took 26 s. That is one run of each, and no proof: a transfer that is moving can be closed.

**Cost:** a lock is taken twice for each message to or from a relay, which was not timed. Sound relays that hold as much lose a connection too, and dial again. If 64 owners or more are faulty at once, a sound
one with a delivery of 4 MiB can be the largest.

`TestFaultyRelaysAreBoundedTogetherAndCostNoSoundOneItsStream` and `TestTheRelaysOfOneMemberAreBoundedTogetherOverHTTP` were seen to fail with the bounds taken out.
`TestACallHoldsEachMessageUntilItIsHandledOrWritten` checks the count, and `TestARelaysMemoryCountsAgainstItsMember` whose it is.

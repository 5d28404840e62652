# Running the real engine under a seed

## The problem

[The first simulation](simulation.md) models the engine, and the engine's own storms run on real time and cannot be replayed.
With the check of a proposal's signature removed, all of its tests passed. Its restart rules, its handling of slow handlers and
its order of syncs were all being rewritten at once.

## The options

| Option | Outcome |
|---|---|
| Give the engine a core with no clock or I/O, and simulate that | Not tried. CometBFT's state machine has its own goroutines and timers, and of the faults below only three lie in code that such a core would hold. |
| `testing/synctest` alone | Read, not run. It has the clock, but a goroutine that waits for a mutex stops time, and the engine syncs under mutexes. It cannot stop a process in mid-step, and it fixes neither scheduling nor `select` nor maps. |
| **Edit Go's runtime for one build, with `-overlay`** | Chosen. About 30 small edits and one new file. The product has no seam: even `net.Dialer` is replaced from below. |

The price is a second compilation of every dependency, which took 270 s of CPU with cgo and DWARF off and 360 s with them on, on a
busy machine. The edits also name lines of Go's source, so a new Go may need some brought up to date.

A crash is a process whose goroutines are never scheduled again, so no deferred function runs. Each run has an operating-system process
of its own and no collector, and takes about 300 MB. One seed with large payloads and many resends took 12 GB, so only a few calls are
now large, and the largest of 200 took 1.4 GB. Those 200 took 285 s of CPU, on a machine with four times more work than cores.

## What it took to replay

Each line of a trace carries a checksum of every byte sent so far, with its time. Seeds were run twice and compared.

| Runtime | Seeds that differed | Cause |
|---|---|---|
| Seeded scheduler, `select`, timers, `rand` and hash keys; no preemption or collector | 9 of 30 | Maps with pointers as keys, such as a context's children, go by address. |
| A pointer is hashed by the order in which it was first seen | 5 of 60 | A `select` arms its timers in the order of its channels' addresses. That changed when a stopped timer left the heap, and so whether a later `Reset` drew a number. |
| Channels are ordered by a serial number | 0 of 150, and 0 of 100 once goroutines could also be delayed | |

For the second row we guessed at threads that start at different moments, and at slow system calls. Printing the caller of each draw
found it. The edits against a new thread's draw and against protobuf's hash of the executable were made with the last row, on
reasoning alone. Seeds also replayed after a rebuild in another directory with added print statements, which is how we debug.

## The faults are those of TCP

The older storm drops single messages. A starting node relies on a peer's report coming after its votes, so that would accuse sound
nodes. Here a link can only stall or break. Stalls just before a vote are enough: 200 seeds reached 5,882 precommits for a block
in a round after the first.

## Judge the rule, not only the harm

A lost lock forks a ledger only with more bad luck than a few hundred seeds have. So the judge holds each validator to Tendermint's
rules from the votes on the wire. Drawing all kinds of fault, the eleven planted bugs were first caught at seeds 2 to 56.
A twelfth, taking one peer's word for a copied state, was not caught in 80 seeds and was left out: a liar and a lost disk
together are over a third of four, so a node seldom copies beside a liar. Planted in `catchup`, it fails `TestOneFaultyPeerChangesNothing`.

## Found by the seeds

Seed numbers belong to the commit at which they failed.

| Seeds | Finding | Outcome |
|---|---|---|
| 140 | **A lost lock.** The log leaves out a liar's first prevote if its second backed a block. The first had moved the machine to that round, so the replay stayed behind. The seed panicked on a later timeout; a test by hand then showed the lock lost. The second release has it too. | The log now spells out the end of each round. |
| 206, 314, 338 | **A panic.** A ballot's event ran after the node had dropped its ballot to copy its peers' state. | The driver drops an event whose context has ended. |
| 299 | **A hang for good.** CometBFT stops its ticker before its loop, which then blocked in scheduling a timeout. The driver waited for it. Before the fix had landed, the same hang halted a ledger in a run on 30 real hosts. | The machine stops the ticker itself, afterwards. |
| 454 | **A node that stayed behind.** It copied a block before its attestation, and a power cut after the next rotation took that attestation. It then checked it against the new validators, for as long as the ledger was idle. | It looks up the root of that height. |
| 1668 | **A ledger halted by one liar.** After a power cut in mid-block, its boast sent two nodes off to copy. The block needed their signatures, and a node that copies signs nothing. | A peer that has decided the next block counts as offering it. |
| 103 | **A stale answer.** A node back from an old disk answered at block 7 after 8 was shown. Its witnesses had signed 8, and reported 7. | Reports name the last decided block. |
| 105 | **One height took 58 s,** with 2 s of handlers and a validator down. A round's last wait grew with how long each node had held its prevote, so one node began each round seconds before its proposer. | That wait is the same on all. |
| 1831, 87 | On a ledger of two or three nodes a gateway read at block 4 and then at 3. | It remembers its last read. |
| 80 | A restarted gateway read at block 3 after its earlier life had said 4. | See below. |
| 1782, 2307 | Refused calls all came back to one block, so a slow handler used one block in five. | The client spreads them. Five backlogs cleared in 21, 28, 62, 81 and 152 s, against 50, 36, 69, 72 and 157 s without: a gain in three. |

A gateway keeps nothing, and at its start the nodes that it asks may have signed a block without yet having its attestation. It could
wait for what they have signed, but a liar would overstate that. It could wait for a new block, but then a halted ledger would have no reads.
So the promise is now about one run of a gateway, and the Go client carries the height from one to the next. The simulation
checks both, and no longer checks a bare read across a restart.

## The simulation's own errors

| Seeds | Error | Change |
|---|---|---|
| 79 | A precommit that travelled only inside a decision was not seen. | Decisions are read too. |
| 108 | The last reading of a node's history met a connection that was already doomed. | It is tried again. |
| 100 | A validator lost its signatures, the last node that held its proposal stopped, and it proposed again. No node could have known. | Such a vote binds until any validator's process ends, and again once it is seen again. The validator counts as faulty for that height either way. |
| 47, 193 | Apps offered a rationed handler more calls than it could save in the minute allowed. The ledger saved two a second throughout. | Those shapes get a second more for each unanswered call. |

For a while the apps also stopped at 64 unanswered calls, to save memory. With that cap and no extra seconds, 400 seeds passed, saved
36,159 calls and took at most 1.2 GB. With the seconds and no cap they passed, saved 49,190 and took 1.9 GB. One was enough, and the
cap went, since it held back the load in just the runs where a ledger was in trouble.

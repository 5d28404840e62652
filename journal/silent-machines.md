# Finding a machine that has hung

## The problem

A killed process closes its sockets, and is passed over at once. A hung one does not, and each party waited for it by a clock of its own.
Validators gave a hung proposer a whole interval, and did so again at its next turn unless the link had timed out by then. A relay took 0.9 s to doubt
its node, and 0.75 s more to compare it with the others.

The floor is one round trip: that is how long it takes to learn that a process answers.

## Options

| Option | Why, or why not |
|---|---|
| A short fixed wait for a proposal | It cannot tell a hung proposer from one that is syncing a large block, or whose clock is late. Each mistake wastes a round. |
| Fast pings on every link | Finding a failure in 100 ms takes 20 pings a second on each link, idle or not. One ping in 2 s is already a fifth of an idle ledger's CPU. |
| Probe the proposer before each slot | It hides the whole wait, but adds six messages to every block, and a block on demand has no "before". |
| Siblings report a silent node to its clients | It needs a second connection for each client, and a rule against liars. |
| **Probe only when something is late** | Chosen. It sends nothing in calm, and costs two waits once for each hang. |

Only the last was built, as `internal/transport/silence`. Validators already echoed probes, and nodes already answered pings, so it works beside the last release.

## What keeps it from crying wolf

- The verdict closes nothing, and the peer's next byte ends it. A false one costs a vote for nothing, or a move to another node.
- The wait is 40 ms and twice the slowest recent echo. An echo counts for at most twice the wait, or one pause of 12 s would blind the watch for minutes.
- A client that moves gives the next node twice the wait. Without that, eight relays on a starved core moved 102 times in 110 s. That run was not repeated.
- The echo's wait has two halves, and a timer that fires late adds its lateness. A process that was itself paused therefore reads its sockets before it judges.
- A ping waits behind an upload. So requests get the time that they would take at a quarter of the link's best rate so far, and at 4 KiB/s until that is known.
  A steady allowance for each byte sent was the first idea, but a busy link would have piled up seconds of it.
- A faulty proposer could lengthen its own wait by echoing slowly, and then fall silent at each turn. So a verdict that takes over half the patience still counts as a missed turn.

## Figures

Eight ledgers with blocks of 0.75 and 1 s, in three sites, carried 400 calls/s. Each ledger's serving validator was paused three times for 6 s.
One run each, on a 32-core machine with a load average of about 135:

| | Before | After |
|---|---|---|
| Lost slots | 6 | 0 |
| p99 in calm, and while paused, ms | 3,010 and 3,681 | 3,108 and 3,057 |
| p99.9 | 3,109 and 4,091 | 3,170 and 3,286 |
| Duplicate deliveries while paused | 3.6% | 1.6% |
| CPU a call in calm, and while paused, µs | 3,137 and 3,233 | 3,286 and 3,592 |

Like runs differed by more than that in CPU, so the last row shows neither a cost nor its absence.
With no fault, 169 validators at a load average of 260 gave nine false verdicts in about a minute.

## What is left

- The Go client judges gateways with [a mechanism of its own](hung-gateways.md), which also asks a second gateway. Its verdict makes an app send calls again, so it must be surer.
- A gateway still has its own short waits for a submission and for a block that other nodes have. They also catch a node that answers probes and does no work.
- A verdict that comes after a later round has begun does not shorten that round. So the next proposers are probed together with the first.

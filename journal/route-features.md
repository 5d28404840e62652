# Telling a peer what a ledger reads

A message that does not decode freezes its sender (R15), and members upgrade on different days. So before any new kind of message, a ledger
must learn what each peer reads. The first such word has to pass through relays of the fourth release, to a peer that may run it too.

| Carrier | Why not |
|---|---|
| A field of the terms, raised by both admins | 300 members have 89,700 routes. |
| The member's record | It needs the admin's key, and says nothing that validators attested. |
| The peer's first rules in the network file | They say nothing of a peer that has upgraded, and a wrong file would freeze an honest ledger. |
| A field of the seal, or of the key's announcement | Old relays and peers refuse any byte more. |
| A mark in an ordinary segment's salt | An old peer's salts are random, so the mark needs 64 bits not to appear by chance. That leaves 64 to hide the calls. |
| Two segments whose salts are related | It keeps 128 bits, but needs two segments of traffic and a stored salt for each route. |
| **A segment that is a salt alone** | Chosen. |

Rules 4 take such a segment as empty, and never make one. It hides nothing, so its 16 bytes are free: a fixed word, and 64 bits of features. This
*greeting* is the one thing that is still bent into an old format, and it is sent once on a route. All later words are in a message of their own kind, whose
reader passes over fields that it does not know.

A ledger under rules 4 cannot record a greeting without changing its block's result. So whichever peer upgrades last starts the exchange, and the other
answers in its next block. A peer that greets again gets no second answer, or it could make a ledger keep segments without limit.

The greeter's own terms tell its peer nothing new, so they wait for its next message. Sent at once, they were a fifth of a quiet network's blocks.

A greeting goes out with a route's first call, or at the upgrade if the route has had one. Greeting every peer at genesis would be simpler to use,
but 300 members would make 89,700 greetings and as many answers for routes that mostly stay idle. The price is that a ledger knows nothing of a peer
that it has never dealt with. A feature that must know before a first call has to make `owesGreeting` true, and have its caller wait a round trip.

## The first use

Whether an `Execute` may put a call on the waitlist depends on whether its caller's window is nearly full. Rules 4 guessed that window from the terms before
their first raise, which no ledger had recorded before rules 4, so handlers could deadlock. Now the sender states it. Until it has, its window counts as the
most that it has had open, which errs towards the waitlist and never deadlocks.

The terms could also have raised the receiver's own `--send`. They do not: those windows bound what a ledger keeps, so only its own admin sets them.

## What went wrong

The first version greeted on any route that the block had looked at. A delivery that is turned down makes it look, and must change nothing. The simulation's
seed 810 found a block that came out otherwise when it was made again.

The extra segment renumbered all that follow it, and 14 tests that counted segments had to allow for it. The conformance suite's peers stay under rules 4.

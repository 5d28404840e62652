# The stall clock

Under rules 5 stall limits went by block time, which jumps over an outage. A ledger that had been down for 35 s rolled back every waiting call in its first block, and blamed the workers.

Rules 6 have one invariant: **an outage of the ledger changes no verdict, except to expired.**

| Option | Why not |
|---|---|
| Move each held pair's times on after an outage | The first block would have to write every held pair. |
| Slow block time itself | Contracts, timers and listings show it. |
| Store a second clock in every block | An idle ledger must write nothing. |

So the clock is stored only while an inbox has a message, and a block that is over 5 s late advances it by one interval, as it does the time of a ledger that is ahead. It has a key of its own and is not in the agenda's
record, because a pair's status needs it, and decoding the agenda reads every busy route.

A gateway says how long a call has been in hand by its own clock, which ran through the outage. Such a hand-over is therefore dated no earlier than the outage's end.

The costs are one more small write in a block that leaves a backlog, and a longer limit on a ledger whose every block is over 5 s late.
There the limit is in effect a number of blocks: a Cosmos chain that declares an interval of 1 s and makes a block each 7 s stalls a call after 210 s. Deadlines still bound that.

# A Rollback that proposes its deal again runs in every block

A tester, a model, broke the fix that [saves a call and rolls it back](../insisting.md#rules-8-a-call-that-cannot-wait-is-saved-and-rolled-back). No release had these faults.

- With a peer down and its long window full, 8 deals were tried 2,009 times in 60 s, against 25 under rules 7. Their legs filled the waitlist, and nothing committed for one to two minutes after the peer was back.
- With a later leg's ledger gone, 20 deals made 3,400 more in 30 s, and never stopped.
- An outage of the ledger itself, of 12 s, counted as a window's standstill. It expired 21 of 25 calls for which places were being freed.

**Cause.** A plain call that is given up waits for its receipt, but a deal ends at its source in the next block. The guard against an endless chain looked only at the first leg's pair. The standstill went by block time.

**Fix.** One predicate, `givesUp`, serves both ways of giving up. It is false for the outcome of a deal that was given up, whose handler then waits as under rules 7. A standstill is counted from the stall clock's last outage, if that is later. The second reader, a model, saw that a ledger whose every block is late would then never count one, so the stall clock's own reading counts too.

**Cost.** Such a `Rollback` holds up its pair's outcomes until there is a place, or until it is waived if the leg is gone. The stall clock runs only while an inbox has a message, so an outage in which no handler waited still counts.

**Tests.** `TestR6ARollbackThatProposesItsDealWithTheGoneAgainIsNotRunForEver`, `TestR6ARollbackThatProposesItsExpiredDealAgainWaitsForAPlace`, `TestR6ALedgersOwnOutageIsNoStandstillOfALongWindow` and `TestR6ALongWindowStandsStillThoughEveryBlockIsLate`.

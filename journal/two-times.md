# A ledger that is ahead keeps two times

**Problem.** Block time never falls, since cursors, listings and the search for forgotten keys assume that. So a clock that was ahead left its ledger's time standing
in the future. Every call to it expired, and nothing that waits for time to pass ever ended.

| Option | Fails when |
|---|---|
| Bound how far one block moves time | The ledger was really down. It is then behind, and its own calls expire. |
| Follow a jump slowly | The jump is the correction of a clock that was behind. |
| Doubt a jump against the monotonic clock | The machine boots with the wrong time, or the jump lasts. It cannot be doubted for long, since it may be a correction. |
| Ask the peers' times | A ledger has one peer, which is the wrong one, or none that is up. |
| **Let a second time fall** | Chosen, with 20 s of doubt in front of it. |

Only two things compare one ledger's time with another's: a deadline, and a trust root's expiry. They go by the clock, which validators have agreed on anyway as the
block's stamp. Stall limits, key windows, rates and sessions measure spans on one ledger, so they need only a time that moves. Contracts and statuses show deadlines in block time, and offers by the clock.
Two more things hold a date from a clock, and were missed at first: [sessions](bugs/forgotten-sessions-lock-out-a-ledger-that-is-ahead.md) and [a worker's cutoff](bugs/wrong-clock-stalls-a-workers-pair.md).

**The pace.** At the full pace the ledger would misdate its listings for ever. At half, stall limits would double. Apps date their keys by a reading of block time that they
carry forward, and a key may be a minute ahead. So at 15/16 a reading lasts a quarter of an hour, and eight hours take five days to lose.

**Two traps.** A clock that was *behind* falls and then jumps ahead, and block time must not follow that jump, so a block that is over 5 s late [counts as one interval](bugs/corrected-clock-puts-ledger-ahead.md). And a faulty proposer
can move the stamp back by a few seconds, after which the next block would gain them, again and again. So a fall of under 30 s is only waited out, as before.

**Cost.** A ledger that is ahead writes one more record in each block, and its spans last a fifteenth longer.

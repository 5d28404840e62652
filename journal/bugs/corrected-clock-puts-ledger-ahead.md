# A clock that was put right left its ledger 43 s ahead

The audit's default schedule found it. `sim-1`'s clock was a minute behind for 24 s. For the rest of the run its block time was ahead of the true time, and its
contracts were shown other deadlines than its peers'.

The ledger believed the fall, and so [kept two times](../two-times.md), with block time going on at nearly the true time. The correction was a jump of a minute, of which block time
followed 56 s. A minute a block had been allowed for outages, and the test of this very case accepted a lead of a minute.

A block that is over 5 s late by the clock now counts as one interval. Block time then never gains on the true time, also when a clock is put right in several steps.
Following the clock only once it has caught up would not have covered those. A clock that runs over a fifteenth too fast, or is put right in steps of under 5 s, can still leave a lead.

**Cost:** while a ledger is ahead, an outage or an idle spell adds one interval to its block time, where it added up to a minute. Stall limits and key windows that span one last that much longer.

`TestR24AClockThatGoesBackAndForthPushesNoLedgerAhead` now accepts no lead, and `TestR24BlockTimeOfALedgerThatIsAheadRisesInLateBlocks` is new. Both were seen to fail without the fix.
`TestALedgerThatWasLeftAheadExecutesCallsAndMovesOn` wanted a gap of 16 s followed, which is the cause. It now wants one interval for that, and a gap of 4 s followed.

## The judge

The fix is not enough for the schedule. For the 24 s in which the ledger believes its wrong clock, R24 has it judge deadlines by that clock, and the judge went by block time. Doubting
a fall for longer would only have moved that beyond this schedule's 24 s: a ledger cannot tell such a fall from the correction of a clock that was ahead.

So the schedule now states the fault, with `-setback`. The judge allows a lead only on that ledger, from the fault until 25 s after it. It reads each block's lead from one call, and holds the
block's other calls, offers and verdicts to it exactly. A lead must be no more than the fall, and only shrink. A block that no call shows the lead of is bounded by its neighbours.
Everywhere else the checks are as they were. Given the fault, the new judge still fails the unfixed build's history on P4, R3 and R4.

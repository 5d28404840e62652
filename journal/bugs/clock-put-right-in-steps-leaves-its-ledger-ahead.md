# A clock that is put right in steps leaves its ledger ahead

An independent tester, a model, set a node's clock back a minute, and then corrected it by 4 s at a time. Block time ended 50 s ahead. Calls settled alike at both ends, and the ledger loses that lead at [the usual pace](../two-times.md).

Block time ignores a rise of the clock only if that is over 5 s beyond the interval. A smaller one looks just like a late block, and a block has no third time to tell them apart.

**Fixed by [a second measure](#a-second-measure).** A rule that counts at most one interval for each block was built, and dropped. It passed the first test, whose blocks come a true second apart. But real blocks are cut by the clock, so a step of
under one interval only brings the next block sooner, with the very stamp that a sound clock would have given it. No rule on stamps can tell those two apart. In the broker's fixture, with blocks of 1 s paced by the clock:

| | Today | One interval at most |
|---|---|---|
| Lead after a minute is put right in steps of 4 s | 55 s | 12 s |
| In steps of 0.5 s | 52 s | 52 s |
| Slewed by a twelfth | 14 s | 14 s |
| What 40 s count as on a ledger that is ahead, with blocks 4 s apart | 37.5 s | 9.4 s |

So it would leave the bug, and make stall limits four times as long on such a ledger.

## Why no rule on stamps can date both histories

Take two ledgers whose stamps fall by a minute, and then rise by one interval in each block.

| | The fall was | The clock then | The true time between two blocks |
|---|---|---|---|
| A | the correction of a clock that was ahead | is right | one interval |
| B | a fault | is hurried forward, k times as fast, until it is right | 1/k of an interval |

Their stamps are the same for ever, so their block times are too. Let block time advance by a share r of each interval until the clock has caught up with it. In B it gains on the true time whenever r is over 1/k, and small steps make k as large as one likes.
So only r = 0 never leaves a lead. But then A's block time stands still for as long as its clock had been ahead, which may be a year, and no stall limit, timer or key window ends meanwhile. That is the fault that [two times](../two-times.md) cured.

| Way round | Why not |
|---|---|
| Date listings and proofs by the clock | B's dates are then too early by the whole error while its clock is behind. An outcome can be dated before its call, and listings by time lose their order. |
| r = 12/13 | It covers a slew of a twelfth and no steps, and makes spans a twelfth longer on every ledger that is ahead. |
| Peers' times | A ledger may have no peer, or only a wrong one. |

These three ways were reasoned about, and not built. The bug moves no verdict, since deadlines go by the clock. The lead is less than the clock's error, and is gone after 16 times that error.

## A second measure

That argument was once taken to show that no fix exists. It assumes that a block holds nothing but its stamp. The machine does know A from B, since no step moves its monotonic clock.

So an engine may now tell `BlockTimeWithin` the most time that has passed since the last block. It counts only while the ledger is ahead, and only if it is less than the stamps say. The simulated ledger does so, and shows no lead with steps of 0.5 s or of 4 s.

On CometBFT, under rules 7, the proposer gives that figure in a rider. Validators need not agree with it, since a false one can only keep block time still for that proposer's block.
It sends the time between the stamps, less the steps of over 50 ms that it has seen, and only if there were any. To time the blocks themselves would leave out each proposal's journey, and slow every ledger that is ahead.
With four validators and steps of 2 s, block time was never ahead. It was 1.8 s behind before the last step, and right after it.

A slew, as chrony's, also moves the monotonic clock that Go reads. Linux's `CLOCK_MONOTONIC_RAW` is free of it, so both engines take the difference of the two off their measure. That difference hardly moves in a test with virtual time.
Steps of under 50 ms were lost because each reading was compared with the one before. Now it is compared with the last step, so small ones add up. **No real slew was tried,** since that would move the clock of the whole machine.

**Cost:** one more read of the state for each proposal.

`TestR24AClockThatIsPutRightInStepsPushesNoSimulatedLedgerAhead` and `TestR24ClocksThatArePutRightInStepsPushNoLedgerAhead` test the fix.
`TestR24SmallGainsAddUpToSteps` covers small steps, and a slew as it looks beside the raw clock. It replaced an expected failure that showed what stamps alone give.

# A wrong clock erased documents, forgot keys and fired timers

Models found it on real processes, in three forms. A clock that was a year ahead for 45 s erased documents that were to be kept for 90 days. It also fired a timer of 300 days, and forgot a dated key. A node that booted a year behind, and was put right, erased a document a minute old.

**Cause.** Rests were dated by the clock, which can fall. Periods, key windows and timers all took any advance of block time for time that had passed, and a jump is believed after 20 s.

**Fix.** Under rules 8 the engine says what part of each block's time it did not measure, and those spans leave it out. See [lived time](../lived-time.md).

**Cost.** An outage of the whole ledger lengthens periods and key windows by as much. A true correction of a slow clock delays the timers that are set. Timers still fire early if a ledger starts with a clock that is ahead, or if a quorum of four or more clocks leaps, which is a known issue.

**Test.** `TestA5APeriodLeavesOutTimeThatNobodySawPass`, `TestA5APeriodIsNotDatedByAClockThatIsBehind`, `TestL6NoLeapOfTheClockFiresATimer`, `TestR7AKeyHasItsWindowWhateverTheClockSays`, and for the engines `TestR24NeitherALeapNorAWrongStartForgetsAKey` and `TestR24NoLeapOfEveryClockForgetsAKey`.

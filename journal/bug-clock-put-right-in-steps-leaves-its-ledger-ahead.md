# A clock that is put right in steps leaves its ledger ahead

An independent tester, a model, set a node's clock back a minute, and then corrected it by 4 s at a time. Block time ended 50 s ahead. Calls settled alike at both ends, and the ledger loses that lead at [the usual pace](two-times.md).

Block time ignores a rise of the clock only if that is over 5 s beyond the interval. A smaller one looks just like a late block, and a block has no third time to tell them apart.

**Still open,** and no fix was built. Counting at most one interval for each block would end it, but spans such as stall limits would then stretch on any ledger that is ahead and slow.

`TestR24AClockThatIsPutRightInStepsPushesNoLedgerAhead` shows it, as an expected failure.

# A clock that was wrong for six seconds expired calls for eight hours

An independent tester, a model, set one ledger's clocks eight hours ahead and put them right. Block time stayed ahead, every call to the ledger expired, and `doctor` found nothing.

Block time never falls, and nothing stood between it and the machine's clock.

Both engines now doubt a jump for 20 s, under any rules, so a brief one leaves no trace. Under rules 4 a ledger that is ahead all the same [keeps two times](../two-times.md), and works.
`doctor` names it, and for earlier rules advises the upgrade, which cures it.

A true jump, as when a virtual machine resumes, is also doubted for 20 s. Calls that the ledger saves meanwhile may expire.
A Cosmos chain's block time is not Ferry's to choose, so it is only named.

`TestAJumpIsBelievedOnlyOnceItHasLasted`, the `TestR24` tests, `TestALedgerThatWasLeftAheadExecutesCallsAndMovesOn` and `TestBlockTimeMovesOnAfterEveryClockWasAhead` show it.

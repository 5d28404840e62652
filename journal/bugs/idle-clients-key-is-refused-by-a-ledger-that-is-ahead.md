# A ledger that was ahead refused an idle client's own key

An independent tester, a model, had a Go client call a ledger that was ahead, before and after an outage of 140 s. The second call was refused as `INVALID`, for a key that the client had made.

The client carried its last reading of block time forward at full pace, however old that was. A ledger that is ahead loses a sixteenth of the time, and all but a minute of an outage.

The client now waits for a new reading if the last is 30 s old and was 30 s ahead of its own clock. Other readings cannot date a key a minute too late.
Carrying a reading only so far would date keys too early, and have them forgotten. The cost is one round trip after a pause, for a client whose clock is behind its ledger's.

`TestAnIdleClientReadsTheTimeOfALedgerThatIsAheadAgainR24` shows it.

# A backup from before a vouch got past the machine's memory

An independent tester, a model, found it with real processes. A ledger was backed up, was rightly vouched for, and saved a call that no peer had taken. The backup
was put back without a boot, and the ledger gave that call's index to another.

The trace that follows a vouch did not count against any data from before it, since that might be the true history coming back after a freeze.

A true history goes past the data that was vouched for, and an earlier backup does not. So a vouch now records the watermark's height, the trace's name has it too, and the
trace counts against all data that ends there or earlier. Counting it against all data would have cost a vouch in every recovery from a freeze.

I first compared the data with the last vouch. The audit's amnesiac is vouched for twice on its false history, and its true data was then refused. The vouch that
counts is the first after the data, so earlier traces stay as empty files.

The cost is one more `ferry vouch` where a false history outgrew the true one, booted, and was vouched for again.

`TestABackupFromBeforeAnOperatorsWordHeedsWhatItsMachineRemembers` and `TestAnOperatorsWordBeginsAnotherTrace` show it.

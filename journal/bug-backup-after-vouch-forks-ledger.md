# A backup made just after `ferry vouch` started without asking anyone

An independent tester, a model, found it with real processes. The operator vouched for a stopped ledger, backed it up, and started it. When that backup was put back
beside a paused peer, the ledger went on after 3 s and gave a settled call's index to another.

A vouch ended the wait for peers until the data had a later block. It is kept beside the watermark, so the backup brought it back unspent, and it outranked even the trace.

A vouch no longer counts for data that has gone back since, and ends the wait only at a start within an hour. The cost is a second vouch for an operator who starts later.
A second tester put such a backup back within the hour, on machines without their trace, and it went on. So a vouch also names the machine's boot, and ends with it.

**Still open:** a new container loses the trace and keeps the boot. That start looks just like the one that was vouched for, and goes on.
`TestAnOperatorsWordDoesNotCoverABackupThatIsPutBackWithinTheHour` shows it.

I first meant the command to write the trace itself. Under `sudo`, or in a container of its own, it does not see the node's memory.

`TestAnOperatorsWordDoesNotCoverABackupThatHasIt` and `TestALedgerThatWasPutBackHeedsWhatItsMachinesRemember` show it.

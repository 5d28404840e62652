# A backup made just after `ferry vouch` started without asking anyone

An independent tester, a model, found it with real processes. The operator vouched for a stopped ledger, backed it up, and started it. When that backup was put back
beside a paused peer, the ledger went on after 3 s and gave a settled call's index to another.

A vouch ended the wait for peers until the data had a later block. It is kept beside the watermark, so the backup brought it back unspent, and it outranked even the trace.

A vouch no longer counts for data that has gone back since, and ends the wait only at a start within an hour. The cost is a second vouch for an operator who starts later.
A second tester put such a backup back within the hour, on machines without their trace, and it went on. Naming the machine's boot in the vouch left a new container, which loses the trace and keeps the boot.

Nothing on the disk can tell the two starts apart, so the part that ends the wait is no longer there. The command leaves a *ticket* beside the trace, in memory. The next start uses it up and begins the trace, so a restart is
like any other. A backup that is put back meets that trace, or has no ticket. The check of the boot is gone.

I first gave up on memory because the command may not see the node's. Under `sudo` it now also leaves a ticket for the owner of the node's state. An inode's change time would not do: a file system's rollback keeps it,
and a change of owner spoils it.

The cost is that a vouch from a container of its own ends no wait, unless both share `$FERRY_MEMORY`. Without `/dev/shm` that must be set.

`TestAnOperatorsWordDoesNotCoverABackupThatHasIt`, `TestABackupMadeAfterAnOperatorsWordWaitsInANewContainer` and `TestALedgerThatWasPutBackHeedsWhatItsMachinesRemember` show it. I saw the first two fail when no ticket was needed.

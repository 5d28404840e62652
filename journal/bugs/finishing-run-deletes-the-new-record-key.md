# `member publish --new-key` lost the new key, or published a leaked one

An independent tester, a model, repeated the command after its approval, as it advises. It deleted the key that had just been approved. With a leaked key restored from a backup, it published that as the new one.

It deleted a file that held the approved key, and took any other for an earlier run's.

The new key now waits in a file of its own until the ledger has it. A waiting key that the log shows to have been replaced is discarded.

`TestANewRecordKeyIsNeverOneFromABackup` in `internal/ops/cli` fails without the fix.

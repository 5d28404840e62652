# A first record changed a member's fingerprint

An independent tester, a model, published a record after an upgrade, and a newcomer's fingerprint was refused.

The command derived the unsigned record again, from a file that had changed.

It now takes that record from the ledger.

`TestAFirstRecordKeepsTheFingerprintAfterAnEdit` in `internal/ops/cli` fails without the fix.

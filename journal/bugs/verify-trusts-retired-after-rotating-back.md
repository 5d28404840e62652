# After a ledger rotated back to its first validators, `verify` believed the retired ones

An independent tester, a model, rotated from A to B and back to A, and had B sign a false outcome. The admin's own `verify` said "proven".

It skipped the ledger's confirmation whenever the proof held from the latest set. From A, the true old rotation leads to B.

A verified block now carries the root that attested it, and [that root](../who-is-in-office.md) must be in office. Checking that the proof's
rotations pass through all of the file's sets was the other way, but it fails for a set that the user names.

`TestValidatorsStayRetiredWhenTheirPredecessorsReturn` shows it.

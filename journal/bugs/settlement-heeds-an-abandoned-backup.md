# A settlement took verdicts from an abandoned history

An independent tester, a model, suspected it, and a test on real processes confirmed it. A backup was made, the ledger was vouched back to earlier data, and `settlement sign --from` gave an open call the backup's verdict, marked as the ledger's own.

**Cause.** The command asked whether a copy was the latest, and never whether it was of the history that was kept. It heeded every copy.

**Fix.** It takes the latest generation of its copies and of this machine's nodes. A copy of an earlier one counts only if it ends at the base, or ends before it with a single restore between them. Any other is refused by name.
`calls --from` and `proof --from` say the same, and still read the copy, since an operator may need to know what was given up.

**Cost.** A sound backup from before a vouch, or from before two restores, is refused too. A later copy has all that it could add. With no such copy, the admin reads it with `calls --from` and marks the file.
A lone backup on a machine that never saw the recovery cannot be told from a true one. It is never taken for the latest, so its open calls still need `--roll-back-rest`.

**Test.** `TestASettlementHeedsNoCopyOfAnAbandonedHistory`.

# An endorsement admitted a retired member, or a replaced record key

An independent tester, a model, suspected it, and both cases then showed on real processes. A ledger that named its endorsers late admitted a newcomer that had retired, and saved a call to it before the later record came. It also admitted one under a key that its endorser had replaced.

**Cause.** An endorsement holds the newcomer's record as it was, for a week. The ledger that takes it has no other.

**Fix.** No command that makes an endorsement untrue finishes while it stands. `member approve --replace-key` and `settlement apply` withdraw the ledger's own. `member retire` stops before its last step until the endorsers have withdrawn, since only their record keys can.

A ledger that has yet to get the withdrawal can still admit the member, as with any withdrawal.

**Test.** `TestAnEndorsementDoesNotOutliveWhatItVouchesFor`.

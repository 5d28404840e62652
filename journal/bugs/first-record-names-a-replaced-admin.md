# The first record that named admins could name a replaced one

A tester, a model, replaced an admin's key while that record waited for its approval. Peers then went by the revoked key and not its successor, and `member publish` could not correct it. No release had this.

**Cause.** The ledger compared a record's approvers with its own only once an earlier record had named some. A record under a new key was not compared either.

**Fix.** Every record of its own that names approvers must name the present admins, and one that waits lapses when they change.

**Cost.** Such a record is proposed again.

**Test.** The story "first record of former admins".

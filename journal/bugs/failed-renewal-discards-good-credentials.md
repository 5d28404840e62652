# An outage of the token service halted a ledger whose credentials were still good

A tester, a model, had the service answer 503. The ledger stopped with a fifth of its credentials' life left, which on AWS is 12 minutes.

**Cause.** The bucket's library renews after four fifths, and fails each request if that fails. It also holds every request during a renewal that hangs, and signs as nobody while a file of credentials is being rewritten.

**Fix.** Good credentials are renewed in the background, with a backoff, and serve until they expire. A file that is absent or empty leaves the last ones in use. The store of documents has only fixed keys.

**Cost.** To delete the file no longer ends a running node's access. Revoke the key.

**Tests.** `TestGoodCredentialsOutlastTheirTokenService` and `TestRenewedCredentialsAreReadFromTheirFile`. The tester's script now has calls confirmed until its last try, 3 s before the expiry.

# A ledger that was put back did not ask a peer that had retired

An independent tester, a model, found it with real processes. A call settled, and its destination retired and kept its node running. The source was put back and booted.
It served the old data, in which that call was not found.

Retired members were left out of the search, so that nobody would wait for them. They are now asked like the archive: what they show counts, and their silence holds nobody up.

The cost is up to 3 s at a ledger's start if a retired member's addresses drop packets, and a connection to each of them every five minutes.

`TestALedgerThatWasPutBackAsksAPeerThatHasRetired` shows it.

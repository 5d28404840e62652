# An adapter never left an idle chain that had gone back

An independent tester, a model, put a chain with `empty_blocks = false` back to an earlier export, and ran `ferry cosmos trust`. The running adapter neither exited nor answered.

It told a rewind from a node that is behind by the time of the ledger's last block, and an idle ledger made no newer one. But the Cosmos side takes only a header that is newer than its last.
So a shorter ledger under that header has gone back, and `Await` now says so with `chain.ErrRewound`.

`TestARunningAdapterEndsOnceItsLedgerIsShorter` shows it.

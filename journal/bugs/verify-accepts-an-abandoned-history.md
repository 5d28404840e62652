# With a flag, `verify` accepted a proof from an abandoned history

An independent tester, a model, proved a call on a history that its admins then left. With `--trust-retired` or `--validators`, `verify` never asked the ledger, and said "proven".

It now asks whatever the flags, and a no always stands. A node also disowns a block beyond its own height whose time it has passed. The flags excuse only a missing answer, since they are for use offline, and `verify` then says that it has checked only the signatures.
Offline use first waits for the nodes to fail. Blocks of replaced signers have [their own entry](trust-retired-takes-a-forgery.md).

`TestAProofOfAHistoryThatTheLedgerHasLeftIsRefused` shows it.

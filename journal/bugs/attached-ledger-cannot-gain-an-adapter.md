# An attached ledger could not gain an adapter

An independent tester, a model, tried to go from one adapter to the three that the manual advises. `admin node add` took only CometBFT ledgers. An edit of the network file
and `member publish` worked until the member's first record. After that the record hid the edit, and the command said "already so". `node remove` worked, and could not be undone.

`node add` now takes an attached ledger's adapter. A record has no `chain` table, so the adapter's own machine lists it in its file, and a record that is laid over the file
takes the table from there. Before, it took it from the record before, which lacks a new adapter. The fix costs nothing.

`admin show` also printed the first 32 bytes of such a ledger's root as a validator's key. It now prints the root.

`TestAChainWithARecordGainsAnAdapter` failed at `node add` without the fix. It also checks `show`, but was not seen to fail there.

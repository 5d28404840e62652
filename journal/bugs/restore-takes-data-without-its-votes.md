# `restore` took data that could make no block

An independent tester, a model, killed a node just after it had copied the state, and restored from it, beside a sound node at the same height. `restore` reported success.
Every node was ready and answered reads, none logged a complaint, and no block was ever made. With the kill 30 ms later, the ledger as a rule went on.

**Cause.** CometBFT needs the last block's precommits to make the next. A copy does not bring them: the node asks a peer afterwards. `restore` had set aside the only data that had them.

**Fix.** `restore` refuses such data, and changes nothing. Any node that has the votes has the block too, so its data will do.

**Cost.** If that data is the only copy of the last block, the ledger still cannot go on, and `restore` no longer spreads it for reading either. Going on would take a new
CometBFT chain at that height, which is a change of the protocol, and was not tried.

`TestRestoreGivesOutNoDataThatCannotMakeTheNextBlock` fails without the fix.
`TestALedgerComesBackFromANodeThatHadJustCopiedItsLastBlock` shows what remains.

[Generations](../generations.md) have since replaced this.

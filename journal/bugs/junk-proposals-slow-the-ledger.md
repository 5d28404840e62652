# A proposer's junk slowed its ledger for good

An independent tester, a model, had one validator fill each of its blocks with 8,000 announcements of nine false attestations each. The ledger made 11 blocks in 30 s instead of 62, and sound calls expired.

A transaction that does not apply changes nothing, so no validator objected, and a trial timed only handlers. Every node checked all the signatures, and the block was decided, so its proposer was never passed over.

A trial now adds up the time of the transactions that changed nothing, of whatever kind, unless they only lacked room. Once that is as long as slow handlers may take, the node stops the trial and prevotes for nothing.
The lost round counts against the proposer. The same run now makes 59 blocks. No block's result changes, so this holds under rules 5 too.

Refusing any block with an unsound transaction was turned down. A sound proposer's mempool can hold one, as when a trust root has just expired.
A node that is paused in the middle of such a transaction may now cost one round. See `TestABlockOfCostlyUnsoundTransactionsIsNotDecided`.

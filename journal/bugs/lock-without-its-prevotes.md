# A lock came back without its prevotes

An independent tester, a model, killed all nodes of a busy ledger with two or three validators, and put one validator's old disk back. Twice every node became
ready, logged nothing, and made no more blocks. The rounds of one height went on.

CometBFT's logs showed why. One validator had locked at that height before it had stored the block below. Its start read the log's votes only for the block after its
store's, ran that block again, and then replayed the lock without telling anyone of the prevotes behind it. One of those was by the validator that had lost
its disk. A node votes for a stale block only once it has a quorum's prevotes for it, so the others refused the locked block, and its holder refused all others.

A node now also reads the log after each block that it had decided before its start.

`TestALockComesBackWithItsPrevotesThoughTheBlockBelowWasNotStored` shows it.

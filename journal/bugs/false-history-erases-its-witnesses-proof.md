# A false history erased the proof against it

An independent tester, a model, found it. A ledger went on from a backup by `ferry proceed`. Its witness came back with the attestation of a later block, and the ledger's next block replaced it. Nothing noticed the 40 lost calls.

A keeper let a newer list replace a higher one. And a proof counted only while the node was below its height.

A keeper now sets the higher list aside, in a file that the last release reads too. A node weighs what a keeper has before it first tells it anything, which also works with a keeper on that release. A proof of a height that the node has passed is compared with its own block, and the node exits if they differ.

`TestAKeeperHoldsTheHigherListBesideTheNewer`, `TestAKeepersProofIsWeighedBeforeAListReplacesIt`, `TestALateProofOfAnotherBlockStopsANodeUntilAVouch` and `TestALateWitnessStopsALedgerThatHasPassedItsBlock` show it.

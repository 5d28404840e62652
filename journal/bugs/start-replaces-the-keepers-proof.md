# A waiting start replaced its keeper's proof, and nine rotations hid it

A tester, a model, found two ways round [the last fix](keepers-proof-is-passed-over.md). In both, a ledger had gone back with its bucket, and only a keeper that was down had a lost call's block. If the ledger then rotated its keys and was restored, or rotated them nine times, that keeper passed for heard. The call was denied, and its index given again.

**Cause.** A start that waits for a member doubts nobody yet, so it told the keeper its list, which replaced the proof. And a search went by only the last nine sets of validators.

The tester's script still failed once those were mended. It restores two nodes of four. The other two copied the state, and asked the keeper before they had the history. They passed over the block that they could not read, and so let the first two start warm.

**Fix.** A CometBFT node tells no keeper anything until it first answers, by when it knows whom it doubts. A search goes by every set of validators. It stops asking a node once an answer is the same as that for the present height, since no list then has a handover between the two.

A block that a node has yet to copy now keeps its witness unheard. By reading, a node whose last block was not attested yet checked no witness at all, and now does. No test shows that.

A block that a node's own data has lost is still passed over, unless the node has its note of the doubt. That is a known issue. Otherwise a ledger that had lost one old block would need its operator at every cold start, for as long as any peer showed that block.

To keep the limit of nine and leave the peer unheard beyond it would make every cold start of an old ledger wait for its operator.

**Cost.** A cold start asks a member that keeps no list twice, where it asked up to ten times. It asks a keeper once more for each rotation in the ledger's life, and all of those requests must end within a minute, or the keeper stays unheard. That allows about 300 rotations at a round trip of 200 ms. It was not measured.

**Tests.** `TestAStartThatWaitsForItsKeeperLeavesItsProofAlone`, `TestAKeepersProofOutlastsAnyNumberOfRotationsInDoubt`, `TestABlockThatANodeHasYetToCopyKeepsItsWitnessUnheardB1`, `TestANodeTellsNoKeeperUntilItsStartIsOver` and `TestAQuestionShowsEveryHandoverOfAKeepersList`.

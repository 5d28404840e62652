# One Cosmos validator's vote time spoiled every proof

An independent tester, a model, gave one validator of four a signer that dated its precommits in 1969, and made another slow. The chain's
blocks were sound, but no peer took anything from it. CometBFT does not check a vote's time. The adapter wrote the negative seconds as they
were, and the verifier refused them.

The verifier now reads any time from the year 1, from the same bytes. A new encoding would have broken the anchors that chains keep.

A ledger's validators may be on two builds until rules 4, so under older rules it must go on refusing what the earlier build does. An
attestation says which rules it needs, and a route's receiver knows its own. For such peers the adapter leaves the precommit out if the others are
enough. That alone would have done little, since a node gives only the first two thirds of its last commit. So when it sees such a precommit the
adapter waits for the next block's copy, which costs one block while the liar lies. A peer under older rules still waits if no commit has a quorum
without the liar, and `admin upgrade` ends that.

`TestAPrecommitFromBefore1970SpoilsNoProof` shows it. The wait for the full commit went with rules 3.

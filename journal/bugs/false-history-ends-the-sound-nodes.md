# One node with a false history ended all the sound ones

An independent tester, a model, followed the runbook's "Frozen peer" on four validators while one machine was off. When that machine came back, and the true ledger neared
the false one's height, the three sound nodes exited with "executed it differently ... move its data aside". The tester did so. The ledger went on from the false history,
and a settled call was not found.

The false blocks bear a true quorum's signatures, and a node checked nothing else. It ran a decision without asking which block that followed, and took any other
attestation at its height for proof that it had executed wrongly.

- CometBFT's header names its parent, so a node now ignores a decision or proposal that follows another block than its own last.
- An attestation says that a node executed wrongly only if it has the block's own time. An older one is ignored. A newer one ends the node only if its own block has
  no quorum within 3 s, and then with the advice to keep all data.
- A node that fails to catch up asks for the block after its last. If enough peers agree on one that does not follow, it exits. It used to retry for ever. One that copies
  the state makes [the same check](false-blocks-outlive-a-copy-of-the-state.md) afterwards.

The first idea was to ignore whatever is dated before the vouch. A sound node that is one block behind needs just such a decision. With decisions alone filtered, the
false node still took the true proposal at its own height, and CometBFT panicked there.

The last check finds nothing if the peers have let go of that block, as with a versioned archive. Such a node copies the state, and counts as a faulty one.

The fix costs one request to each of two peers after each failed attempt to catch up, and 3 s before a node of a forked ledger exits.

`TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther` shows it, and was seen to fail without the fix.

# A last block of the first release is taken on one node's word

This is open. It was a known limit. At the upgrade from the first release, a block that one CometBFT node alone holds is copied from it, and a faulty
holder can change its writes and events.

That release's attestation covers neither, and it showed a block as soon as one node had stored it. An honest lone holder and a faulty one therefore
give the others the same evidence. To drop the block would lose calls that were reported saved. To refuse it would stop an ordinary upgrade until an
operator took the same word with `ferry restore`. To run it again needs that release's consensus store and execution, which this build no longer has.
I weighed these three, and built none.

It can happen once in a ledger's life, and only if the old nodes stopped at different heights. The node logs a warning.
`TestTheOnlyHolderOfABlockOfTheFirstReleaseCannotChangeIt` shows it, as an expected failure.

# Retired keys gave a true outcome a false time

A model that listed the known bugs raised it. Retired keys signed a true block again with another time, and `verify --trust-retired` printed that as proven while the ledger was in reach.

**Cause.** A node compared only the block's commitment.

**Fix.** It compares the time too, whoever has signed. The first version disowned true proofs from rules 1, under which CometBFT attested a block with the next one's time. So the time in the node's own attestation also counts.

**Tests.** `TestRetiredValidatorsCannotChangeAProofsTime`, and `TestBlocksFromRules1ProveOutcomesAndNothingElse` for the old form.

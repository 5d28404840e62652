# A node waited 30 s to keep a result that a quorum had attested

A model found it with seed 198 of `harness/enginesim`, once retiring rules 6 had shifted that seed's schedule. Two validators of four had run block 10, and the other two had gone on.
The first two said that they were catching up, so the ledger stood still until they gave up waiting and signed.

**Cause.** A node keeps its result once a quorum has told of the same, or has attested it. Siblings that have gone on tell none. And the attestation counted only if its time was
the block's stamp, which is a guess for before the run. After a wrong clock a block's time is not its stamp (R24).

**Fix.** After the run, an attestation also counts if it has the time that the run gave the block. The node then keeps its result if the commitments agree, and copies the block if not.

**Cost.** None.

**Test.** `TestAnAttestedResultIsKeptThoughItsBlocksTimeIsNotItsStampR24`. With the fix the seed's trace is the same up to the wait, and then passes. Later commits shifted the seed again, so it is no test of this.

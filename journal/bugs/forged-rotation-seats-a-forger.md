# Retired keys forged a proof by forging a rotation first

The model that made [the earlier fix](trust-retired-takes-a-forgery.md) listed it. `verify --trust-retired` accepted an outcome from a set that retired keys had seated, though the ledger was in reach. It also accepted a forgery by a set that a reseat had replaced.

**Cause.** Nodes judge only signers whom they know, and `verify` asked only about the last. A node knew a former set by its attestation of a rotation, and a reseat has none.

**Fix.** If the ledger cannot judge the block, `verify` asks about each rotation that it has followed. The first false one is signed by a true set.
A node knows its former sets from its genesis and from what each rotation seated. It disowns whatever one has signed for a height after its term, and reads no block for that.
It costs one request for each rotation, and only for a block that the ledger cannot judge.

The flag still takes the signatures alone if the ledger is silent, attached or on an earlier release, or cannot read a block of the signers' term. A true proof needs it in just those cases.

**Tests.** `TestRetiredValidatorsCannotSeatAForger`, `TestValidatorsThatAReseatReplacedCannotForge` and `TestRetiredValidatorsProveOnlyWhatTheLedgerConfirms`.

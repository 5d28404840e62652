# `--trust-retired` took a forgery while the ledger was in reach

A model that listed the known bugs raised it. A third party needs that flag for any proof from before a rotation, and it then accepted an outcome that the retired keys had made up.

**Cause.** Nodes judged only attestations of their present validators, so that strangers could not have them read any block.

**Fix.** `verify` also names the signers. A node knows them for former validators if they attested one of its rotations. It then disowns a block that differs from its own, or lies beyond its height.

That left [a forged rotation](forged-rotation-seats-a-forger.md) and [a false time](retired-keys-redate-a-proof.md).

**Test.** `TestRetiredValidatorsProveOnlyWhatTheLedgerConfirms`.

# `verify` said "by agreement" of a settlement that one side had signed alone

An independent tester, a model, had one admin approve a key of his own under a silent peer's name, and settle a call that the peer had executed as cancelled. A third member's `verify` said that it was so "by agreement".

An outcome says that it was settled, and not who signed. A first fix only had `verify` say so, and it still exited 0.

Naming the signer in the outcome would not do, since that is the survivor's word again. Putting the signed change in the proof would disclose up to 20,000 other calls. So `verify` now refuses such an outcome unless it is given the signed file. It checks
the signatures under the key that the reader knows, and that the file gives the call that outcome. This changes no block, and works for the proofs of every release. `--trust-survivor` checks only what was checked before.

A script that verifies such proofs needs one of the two flags. `TestASettlementThatTheGoneMemberNeverSignedDoesNotVerify` and `TestASettlementBacksOnlyTheOutcomesThatWereSigned` show it.

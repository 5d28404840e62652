# `verify` said "by agreement" of a settlement that one side had signed alone

An independent tester, a model, had one admin approve a key of his own under a silent peer's name, and settle a call that the peer had executed as cancelled. A third member's `verify` said that it was so "by agreement".

An outcome says that it was settled, and not who signed. Nothing can stop admins from misleading their own ledger, and naming the signer would need a new kind of event.
So `verify` now says what the proof shows: the source's admins entered this outcome, and it proves neither what the destination did nor that its admin agreed. Its JSON has the same note. It still exits 0, since the outcome is the source's.

The test of settlements in `harness/sites/settle_test.go` shows it.

**Still open.** A third member could tell the two apart if the outcome named its signer, and `verify` compared that with its own record of the gone member. That changes what blocks state and what proofs hold, and has not been built.
`TestASettlementThatTheGoneMemberNeverSignedDoesNotVerify` shows it, as an expected failure.

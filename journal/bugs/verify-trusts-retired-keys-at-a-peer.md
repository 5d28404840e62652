# `verify` took a forgery by retired validators from anyone but their admin

The manual admitted it, and an independent tester, a model, showed it: after a rotation, the old keys signed a call that was never made, and
a peer's `verify` said "proven". It took the last set in any network file for the one in office, and only the admin's file hears of rotations.

`verify` now wants [a reason to think the signers current](../who-is-in-office.md), and mostly gets it from the ledger's nodes or from the checker's
own ledger. The same rule covers both halves of a freeze's evidence. It costs one round of questions, at most 4 s for each ledger that is silent,
and a reader who is offline with a mere copy of the file must name the validators.

`TestAFileThatMissedARotationDoesNotVouchForItsValidators` shows it, for a stranger and for a peer.

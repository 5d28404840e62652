# After a reseat, a peer's `verify` accepted a proof of the lost history

A model that tested the operator's tools found it. Three of four validators went on alone and were lost, the ledger was reseated on the fourth, and the peer ran `peer trust`. The peer's `verify --trust-retired` then exited with 0 on a proof of the lost blocks, though the ledger was in reach.

**Cause.** `verify` counted only validators to which the machine's anchor leads. No rotation leads to reseated ones, and `peer trust` moves no anchor. `trust` and `member list PEER` had the same mistake.
`peer raise` and the surveys did not, since they start from the own ledger's root and read no stored anchor.

**Fix.** `directory.Views` asks from the anchor, and also from the root that each of the machine's own ledgers has. Either can be the older, so a no from any counts and a yes takes all.
`peer trust` still stores no anchor. That would miss the other admins' machines, and a mistyped key would mislead any nodes that share the file.

**Cost.** One more question to the own ledger. While that trusts validators who do not answer, `verify` needs a flag, and `trust` shows no fingerprint.

**Still open.** A machine with no admin key, or whose ledger is down, has only its anchor. Nothing there vouches for the new validators until `ferry trust`. The README lists it.

**Tests.** `TestAPeerAsksTheValidatorsThatItsLedgerTrusts`, which also shows what is open, and `TestAPeerDoesNotBelieveValidatorsThatItsLedgerHasReplaced`.

A second tester found that `ferry trust` then advised only `--fingerprint`, which cannot help while it is the own ledger that has missed the reseat. It now names `admin peer trust` too: `TestAPeerDoesNotBelieveValidatorsThatItsLedgerHasReplaced`.

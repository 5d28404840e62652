# One false claim halted a restored ledger

An independent tester, a model, found it. Three restored validators waited beside an empty fourth, whose watermark named block 1,000,000.

A node of another generation was believed about its height.

It must now show an attestation, or a quorum's precommits. A bare claim stops `ferry restore` in its place, where the operator can name the liar. A node of the last release shows neither in its greeting, so only its attested blocks count, through the search.

`TestABareClaimHaltsNoRestoredLedger` shows it.

# A restore forgot a cold start's doubt

A tester, a model, let a ledger run on in doubt, rotated its keys, lost its machines, and restored it with every member up. It then denied a call that one of them had executed, and gave its index again.

**Cause.** The first start after a restore waits for every member, and the witness passed. The rotation had made a segment, so its cursor was not ahead. Its attestation was of a height before the new generation, and only later ones were compared.

**Fix.** Its cursor is now [compared by its link](restored-peer-vouches-for-other-segments.md), which alone mended the tester's case. But a peer on 0.7.0 gives no link, and a keeper may have taken no segment. So a member also stays unheard if it shows an earlier block in the place of one from before the generation. The start then names it, and waits. No node stops for that, since an operator may have given that block up.

The command itself does not compare. A member may be away while it runs, so the start must do so anyway.

**Cost.** After a recovery, a start reads one more old block for each such attestation. Where a recovery gave up a member's block by `--without`, later cold starts need `ferry proceed` for as long as that member shows it.

**Test.** `TestARestoreOfALedgerInDoubtStillWaitsForItsWitness`.

# A rotation during an archive's outage hid the later blocks

A model found it by reading the fix for [a false copy](one-copy-holds-up-every-cold-start.md), and a unit test showed it. The archive denied any block after a backup, though it had copies of two.

**Cause.** Copies by unknown keys were passed over if a gap came before them. A ledger without off-site blocks leaves such a gap during an outage, until it has written what the archive missed.

**Fix.** They are passed over only if the ledger has off-site blocks.

**Cost.** Without those, a false copy of any later block holds up a cold start again. A faulty validator could already do that with the very next one.

**Test.** `TestARotationDuringAnOutageHidesNoLaterBlock`.

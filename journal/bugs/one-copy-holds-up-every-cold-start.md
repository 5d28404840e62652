# One false copy in the archive held up every cold start

An independent tester, a model, had a validator write one copy of block 1,000,000,000. After a boot, all four sound nodes waited for the archive.

**Cause.** A copy that names no known validators may be by later ones, so it left the archive's answer unknown.

**Fix.** [With off-site blocks](rotation-in-an-outage-hides-later-blocks.md), true blocks are copied in order, and pruned from the oldest. So such copies cast no doubt if the folder proves the data's last block or the one before, has nothing of the next, and proves no later one.

A false copy of the very next block still holds up the start, as does any if the folder has no copy of those two blocks. A true rotation to unknown keys leaves the same objects, so the operator must delete it.

**Test.** `TestACopyThatNoBlocksLeadToCastsNoDoubt`. `TestOneValidatorsFalseCopyOfTheNextBlockCastsNoDoubt` shows what is left.

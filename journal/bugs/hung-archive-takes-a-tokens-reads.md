# A hung archive took all of a token's turns to read

A model found this by reading, and it was then shown on a gateway with a scripted node. Sixty-four look-ups of archived calls held all of their token's turns [for 30 s](slow-archive-fails-every-look-up.md).
Its `Pairs` and its look-ups by index then got `GATEWAY_FULL`. The look-up that ends a cancel, a withdrawal or a resend that waits can need such a turn too.

The lead said that sends and votes stop. They take none of these turns.

A token's look-ups in the archive now have 32 turns of their own.

**Cost:** one token has 32 look-ups at the archive at once, where it had 64.

`TestAHungArchiveLeavesATokenItsOtherReads` was seen to fail without the fix.

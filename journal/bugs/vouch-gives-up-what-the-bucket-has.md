# `vouch` gave up saved calls that the bucket had

A tester, a model, vouched on a node that was two blocks behind. The command stopped the validators for good, and a settled call was lost.

**Cause.** A vouch is meant to disown a history, so it read no block of the archive. It could not tell a false history from a node that was merely behind.

**Fix.** It still cannot, so it refuses both until it is given `--accept-loss`. It looks before it stops anybody, and again afterwards. It also refuses data whose last block is another than the archive's, and so does a restore from a directory.

**Cost.** Forcing a history that the archive contradicts takes one more flag, and so does a vouch while the archive is out of reach.

**Tests.** `TestAVouchGivesUpNothingThatTheArchiveHasUnlessItIsToldTo` and `TestNoRecoveryFromAnotherLastBlockPassesOverTheArchives`.

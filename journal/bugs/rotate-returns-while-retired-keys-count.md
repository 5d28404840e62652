# `rotate` returned while the retired keys still counted

A model found it while it checked the [admitted limits](../admitted-bugs.md) for their safe defaults. The command returned after 0.6 s, within readers' lease of 3 s, and said nothing of peers that no relay had told.

**Cause.** Only the removal of a node waited for the lease.

**Fix.** On CometBFT `rotate` waits too, which costs it up to 4 s. It then asks each peer for up to 2 s, and names those that do not show the new validators.

**Test.** `TestARotationOutlastsReadersLeasesAndNamesThePeersThatLackIt`.

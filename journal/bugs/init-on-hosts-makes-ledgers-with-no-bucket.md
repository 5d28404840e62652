# `ferry init --hosts` made ledgers with no bucket, and said nothing

A tester, a model, ran it as the manual printed it. Only `member init` and `member join` checked for a bucket, and `--off-site=false` passed that check.

The check is now part of every plan, and has no way out. Under rules 8 a node off loopback also takes no part without a bucket, however its ledger was made. So `admin upgrade` refuses first, and so does a change of nodes that would leave loopback.
That costs such a ledger its bucket's price and delay, and a halt while the bucket is out of reach. Benchmarks on several hosts now pay it too.

`TestNoCommandFoundsALedgerOffLoopbackWithoutABucket`, `TestANewLedgerOffLoopbackMakesNoBlockWithoutABucket`, `TestALedgerOffLoopbackIsUpgradedOnlyOnceItHasABucket` and `TestALedgerWithNoBucketDoesNotLeaveLoopback` show it.

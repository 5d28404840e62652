# A ledger whose true data was put back made no block

An independent tester, a model, followed the runbook's "Frozen peer" on CometBFT to the letter: the true data, its watermark, and `ferry vouch`. Every node was ready, none
signed, and no log said why. Earlier tests had put back whole key directories.

`last-signed` and `last-passed` lie beside the watermark, and still had the false history's height. A node signs nothing below those.

No vote on a node's data is more than two heights past it or its watermark. A node that finds a later one now forgets both files, if it has been vouched for and has marked no
block since. That is as safe as a lost disk, since every start is treated as a loss of memory. Without a vouch it keeps them and names the remedy, because they may be all
that keeps a backup from forking the ledger.

The fix costs nothing.

`TestR15ValidatorsVoteAgainOnceTheirTrueDataIsVouchedFor` shows it. Without the fix it was seen to fail at its first step, the missing advice, and the tester's script at the halt.

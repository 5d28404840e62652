# A ledger whose true data was put back made no block

An independent tester, a model, followed the runbook's "Frozen peer" on CometBFT to the letter: the true data, its watermark, and `ferry vouch`. Every node was ready, none
signed, and no log said why. Earlier tests had put back whole key directories.

`last-signed` and `last-passed` lie beside the watermark, and still had the false history's height. A node signs nothing below those.

A node that finds a vote which [was not cast on its data](short-false-history-halts-the-true-one.md) now forgets both files, at the start for which it has been
vouched. That is as safe as a lost disk, since every start is treated as a loss of memory. Without a vouch it keeps them and names the remedy, because they may be all
that keeps a backup from forking the ledger.

The first fix went by the word on the disk alone. A second reader, a model, saw that a backup made after a vouch has that word too, so the machine's memory must now bear it out.

The fix costs nothing.

`TestR15ValidatorsVoteAgainOnceTheirTrueDataIsVouchedFor` shows it. Without the fix it was seen to fail at its first step, the missing advice, and the tester's script at the halt. It also failed with the first fix.

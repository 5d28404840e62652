# A false history of one or two blocks more halted the true one

An independent tester, a model, read [the fix that has a vouched node forget its votes](true-data-makes-no-block.md), and stopped a false history one block past the true
data, and then two. After the runbook's steps every node was ready and none signed. No log said why, and a second vouch did not help. Five blocks past, all was well.

That fix kept any vote within two heights of the data. Two heights past it, the vote barred the next block. One height past it, each validator repeated its precommit for a
block that no node had.

Data that is as late as its watermark tells more than that. A node votes only at its next height, and precommits a block only once that block's prevotes are in its log. A vote
that fails either test was cast on other data, and a vouch now has it forgotten. The bound of two heights remains for a node whose data is behind its watermark.

Forgetting at every vouched start would be simpler. But true data is also vouched for, when its peers are gone, and its validators would then lose the rounds that they had reached.

The fix costs one more read of CometBFT's log at a start.

`TestR15ValidatorsForgetAFalseHistoryThatEndsJustPastTheTrueOne` shows it. Both its cases were seen to hang without the fix.

# A block with slow handlers was sometimes never judged

`TestASlowSendHandlerIsSpreadOverBlocks` failed on CometBFT in 5 of about 25 runs on a busy machine: sixty slow runs shared one block.

A trial notes its start on a goroutine of its own. If the driver had taken its turn just before, it set no alarm for an overrun, and on a quiet ledger nothing woke it until the trial had ended.
A trial now wakes the driver when it begins, which costs one more turn for each block. The same test then passed 28 times of 28.

# After a power loss, three of four validators ran and made no block

An independent tester, a model, found it with real processes, pauses and kills. One validator was slow: its log had a block's three precommits, but it lacked the transactions, and so the proposal.
Only the proposer had decided. All four were killed, and the proposer stayed down. The other three answered reads and made no block, through further restarts, until it returned.

It came from [the fix for a false history's precommits](bug-false-precommits-halt-the-true-history.md). The slow node's machine replayed the quorum and waited for the block, and in that step CometBFT ignores
the end of a round. Its node no longer passed those precommits on, so the two that had the block never decided it. They went to a fresh round, where they were too few.

The replay now leaves out the same precommits, so the machine counts none that its node cannot pass on. Leaving out only a whole quorum would not do: one logged precommit and two that arrive later make one too.

A validator that locked on a block only because it saw a quorum's precommits may now lose that lock. That is safe: the first quorum to precommit had seen no such quorum, so their locks are replayed, and no other block can be backed.
This was reasoned, and no test shows it.

It costs no speed. After a restart, a block that a replay would have decided comes from a peer, or takes another round.

I saw `TestRestartLeavesARoundWhoseBlockItHadOnlyThePrecommitsOf` fail without the fix. Some 290 kills of all validators at random moments had not shown the bug.

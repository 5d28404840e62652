# After a power loss, three of four validators ran and made no block

An independent tester, a model, found it with real processes, pauses and kills. One validator was slow: its log had a block's three precommits, but it lacked the transactions, and so the proposal.
Only the proposer had decided. All four were killed, and the proposer stayed down. The other three made no block, through a further restart, until it returned.
Some 290 kills of all validators at random moments had not shown it.

It came from [a fix for a false history's precommits](false-precommits-halt-the-true-history.md), and was in no release. The slow node's machine replayed the quorum and waited for the block, and in that step CometBFT ignores
the end of a round. Its node no longer passed those precommits on, so the two that had the block never decided it, and they were too few for a later round.

That fix is undone, since this halt takes only crashes and the other takes a false history. It costs no speed, and the other bug is open again.

I saw `TestAQuorumResumesThoughOneLoggedPrecommitsWithoutTheirBlock` fail before the undo. The tester's case now resumes.

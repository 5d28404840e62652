# A gateway that lagged steadily obeyed a revoked token

An independent tester, a model, slowed the link from a node to one gateway to 100 kB/s, while a second gateway's calls brought results faster than that. It revoked a token,
and sent a call under it 5 s later. The gateway was twelve seconds behind, and the call was saved and executed. A gateway's own calls alone did not hold it that far back.

[The check that guards tokens](paused-gateway-obeys-a-revoked-token.md) looked only for a gap of 3 s between two blocks. Here each block came a little later than the last.

A block now puts the check off only by the ledger's own time since the block before, so delays add up. No two clocks are compared. A ledger whose time stands still is asked
for its height once in 3 s.

The cost is that a gateway which stays over 3 s behind, on a slow link or a starved machine, answers `UNAVAILABLE` where it used to take calls and answer them late.

`TestAFeedThatFallsBehindWithoutAGapIsNotLevel` shows it, and was seen to fail without the fix.

# With the archive down, a validator that had caught up answered nobody

An independent tester, a model, found it with real processes and an archive that keeps versions. A validator was off while the others let go of its last block. The archive went down, the validator returned, and another died.
Three of four made blocks, but a gateway that started saved no call, since it needs three validators to name the last block.

The node could [check its earlier blocks](false-blocks-outlive-a-copy-of-the-state.md) only against the archive, and answered nothing until it had.

The peers' pins have the time of each archived block. A node now exits if that differs from its own block's, and otherwise answers. It keeps `seams` until the archive has borne the whole block out, and exits if that differs.

It costs no speed. A false block of the same height and millisecond, as two halves of a ledger that runs twice may make, passes until the archive answers. Meanwhile that node counts as faulty.
If the span is lost for good, the node answers, and goes on warning. `seams` has one more field, and no release has written that file.

I saw `TestANodeGoesByItsLastBlocksTimeUntilTheArchiveAnswers` fail without the fix. The tester's case now saves calls.

The catalog has since ended that window. A node compares its block with that block's line, which needs no archive, and goes by the time only for a span from before rules 5 that has no line yet.
`TestTheCatalogExposesAFalseBlockOfTheSameTimeWhileTheArchiveIsDown` shows it.

# One call to a contract that was not deterministic halted its ledger

An independent tester, a model, [found it](map-order-passes-tests.md) with a handler that ranged over a map. The validators decided the block, and then no quorum would sign one result. Only a restore ended that.

**Cause.** A validator voted for any block that it had run to its end, whatever the others had made of it.

**Fix.** They [compare checksums](../comparing-results.md) before they vote, find the run that differs, and rest its pair. That entry has the cost, and what is left.

`TestAHandlerThatRangesOverAMapHoldsUpOnlyItsPairUntilItIsSkipped`, `TestValidatorsThatWouldSplitDecideOtherBlocks`, `TestAValidatorThatIsOutvotedCopiesTheBlockAndKeepsItsSeat` and `TestSeedsWithContractsThatAreNotDeterministic` show it.
Two tests of a split now have their nodes tell of no results, as those of 0.7.0 do. Two that expected an odd node to exit at its first block now send calls until it does.

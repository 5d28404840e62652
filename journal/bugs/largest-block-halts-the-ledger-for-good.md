# One padded block halted a ledger for good

An independent tester, a model, found it with a faulty validator of its own. That validator proposed a block whose message had exactly 512 KiB, to two validators of three. No call was saved after it, and no restart or restore helped.

**Cause.** CometBFT's block could be padded with a field that protobuf skips. Its decision has a commit where the proposal has one signature, and so was over the link's limit. Each link begins with the last decision, so each ended at once.

**Fix.** The limit is worked out from the largest decision that can be read, which is 577 KiB. So a ledger that was halted in this way resumes on the fixed program. A node takes a padded proposal only if a quorum has already backed it, as validators on the fifth release may have.
A vote for a later height was also passed on as it came, so one that is longer than any sound vote is now dropped. **Cost:** one more encoding of a small block for each proposal.

**Tests.** `TestTheLargestDecisionFitsALink`, and `TestAPaddedBlockIsTakenOnlyOnceAQuorumHasBackedIt`.

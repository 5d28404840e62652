# `restore` dropped a last block of which one copy was left

An independent tester, a model, deleted all but one copy of the last block, as a replica that lags would. `restore` exited 0 without it, and a saved call's index was given again.

**Cause.** One validator's word proves no block, and such a copy is also what a crash in the middle of the uploads leaves. So it was passed over in silence.

**Fix.** An off-site copy now has the block's decision and transactions, and a reader runs a lone one again. It takes the block if the result is the copy's, and otherwise names it as a doubt, which takes `--accept-loss`. That is so for a lone copy from an earlier release, or with a program that lacks the nodes' contracts.
A plain refusal would have met ordinary crashes too. Precommits alone would not do, since they sign the proposal and not its writes. Each copy grows by the block's transactions. In one run of [the measurement](../off-site.md#what-it-costs), on a busy machine, a call of 200 bytes then put 2,917 bytes, in place of about 1,750. The rate did not fall.
The search for later blocks, at a start or a restore from a directory, still passes over a lone copy, which any power cut can leave.

**Test.** `TestALastBlockWithOneCopyIsRunAgain` and `TestTheLastBlockNeedsAnHonestValidatorOrAWatermark`.

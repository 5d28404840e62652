# A flood of one validator's votes halted or stalled its ledger

An independent tester, a model, found both. After 2,048 prevotes for far rounds, two validators dropped the prevote that proved the third's lock, and no block was made again. With 2,000 different prevotes in each round 0, a block took 6 to 15 s.

**Cause.** A node took any 2,048 votes of one validator, and then none. For each conflicting vote it logged a line, and gave CometBFT all the votes in that place again.

**Fix.** A validator may have two votes in a place, and eight in rounds that no sound validator is known to be near. A further vote in a place is taken once more validators than may fail have voted alike. Every quorum has that many sound ones, so no bound hides a quorum.
Taking only the vote that completes a quorum, as the tester proposed, fails when two liars have filled their places. A node takes every vote of its own log, so a ledger that was halted in this way resumes. Each vote goes to CometBFT once as it arrives.
**Cost:** the log and `ferry_comet_double_signatures_total` have one conflict for each validator and height.

**Tests.** `TestFloodsOfVotesAreBoundedAndHideNoQuorum`, `TestANodeThatJoinsLateTakesEverySoundVote`, and `TestConflictingVotesAreLoggedOnceAtAHeight`.

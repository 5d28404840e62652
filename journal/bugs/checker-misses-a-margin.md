# The checker took a lawful stall for a wrong verdict

A model that ran the tests again and again saw `TestWorkerStorm` fail two runs of about twenty on a busy machine: "stalled, though it held its pair for 0 ms".

The ledger had kept to W4, and the checker's copy of the rule was wrong. One block can expire a call that was never offered, execute the next on its vote, and
then expire one that had a vote. The last ends the round, with the first margin. The checker counted only a block's first expiry, and the vote after it
reset that margin to nothing. It was then one doubling behind the ledger.

A call that a vote decides now also lets a later expiry in its block count. No round can have ended earlier in that block, or the vote would have been void.
A build with both forms of the rule met the case in real runs, where the old form objected and the new did not.

**Cost:** nothing. The product is unchanged.

`TestR5AndW4AreTheOnlyGroundsForAStall` has the case, which was seen to fail without the fix, and one that a call a moment past that margin is still refused.

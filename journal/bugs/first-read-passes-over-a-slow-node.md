# A client's first read could come from a liar and a node that was behind

`TestAFirstReadIsNotFromALiarAndANodeThatIsCutOff` failed once on a busy machine, and a model found the cause. A new client asks the nodes for their heights, and waits only a moment once three of four have answered.
If the fourth was one of the two that were up to date, one node's height was not believed, and the other two gave an old answer.

If some node is missing and another is over a block ahead of what is believed, the client now asks them all once more, with its full patience. A node that stays silent for that long still leaves the old answer standing.
Gateways and the admin's changes do not rest on this, since they ask for the last block first.

It costs a client's first read up to 750 ms, while one node is silent and the rest differ. I saw `TestAFirstReadWaitsForANodeThatMayBearOutALaterBlock` fail without the fix.

# A call that a worker left unanswered kept its standby from taking over

An independent tester, a model, ran two copies of a worker that leaves one call for a person to decide, with a stall limit of ten minutes. The second copy took the baton and later died.
The first was offered only that call, and no other pair had moved after 60 s. The third release took over in a second.

[A copy that has lost the baton](bug-second-copy-starves-a-slow-call-among-quick-ones.md) bids only with the oldest call, in case both copies are busy with it. That assumed that it would be answered.

A copy that is busy with a call votes on that before any other. So once a vote of the lost shift has come too late, the rule holds only for the open calls that had such votes.
It does not hold at all for a copy that was never offered the call by which it lost.

| Tried on paper | Why not |
|---|---|
| End the rule after a time | A call that is slower than that is passed back and forth again. |
| Offer the other calls after the oldest | `Work` gives a waiting caller an extra turn, so a quick call would still come first. |
| Exempt a call once a later offer is answered | A copy that takes its pairs in turns does that too, and then begins on the call. |

`TestACallThatIsLeftUnansweredPutsOffNoTakeoverW2` fails without the change.

## What remains

A copy that has left calls on two pairs, and casts no vote after it loses the baton, looks just like one that is busy with the older call. If the holder dies, it still waits for that call.
A restart of the copy ends the wait. `TestACopyThatHasLeftTwoCallsTakesOverW2` shows it, as an expected failure.

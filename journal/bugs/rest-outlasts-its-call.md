# A service went on resting after the hung handler's call had ended

An independent tester, a model, completed a call whose `Abandon` had hung, and waived a `Callback` that had. Either way the service [rested](../resting.md) on, with nothing left to skip.

The state was asked only about an `Execute` or `Prepare`. It now also answers for a `Callback`, `Rollback`, `Abandon`, `Commit` or `Abort` that has run or is waived, and for a `Send` whose key is saved.
That also ends the rest on a node which has copied the block that did so. A `Timer` or `Invoke` still needs the order.

`TestR23TheHandlersOfASourceAreSparedOnceTheyHaveRunOrAreWaived` and its two neighbours show it.

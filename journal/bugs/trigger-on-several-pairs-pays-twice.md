# A trigger that waited for several pairs paid twice after a restore

A developer, a model, found it while reviewing default keys. A trigger paid on the last of two outcomes. After a restore the other one was written last, so the payment had another key, and was made again.

A row with a drawn key now makes no new call while its pair has a call with such a key and no row. It shows as a problem of the kind `doubt`. See [the options and the cost](../restored-databases.md#keys).

`TestATriggerThatWaitsForTwoPairsPaysOnceThroughARestore` and `TestARowInDoubtWaitsForACallThatIsStillOpenAndLeavesOnceThatIsExplained` show it.

# A trigger that waited for several pairs paid twice after a restore

A developer, a model, found it while reviewing default keys. A trigger paid on the last of two outcomes. After a restore the other one was written last, so the payment had another key, and was made again.

A row with a drawn key now makes no new call while its pair has a call with such a key and no row. It shows as a problem of the kind `doubt`. See [the options and the cost](../restored-databases.md#keys).

`TestATriggerThatWaitsForTwoPairsPaysOnceThroughARestore` and `TestARowInDoubtWaitsForACallThatIsStillOpenAndLeavesOnceThatIsExplained` show it.

Testers, also models, then got past that rule. They entered the lost row before the trigger ran again, with its causes, or in another lane. A repeat on another pair was never seen either.
The doubt now covers the whole database, and outlasts a row that is entered by hand. `TestARepeatThatIsMadeAfterItsLostRowWasEnteredIsInDoubt` and the tests of `doubts_test.go` show it.

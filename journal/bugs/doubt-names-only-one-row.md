# An operator who followed each doubt still paid twice

An independent tester, a model, restored 24 orders whose triggers had paid, and did what each [`doubt`](trigger-on-several-pairs-pays-twice.md) said. The carrier was paid 42 to 45 times.

The problem named one waiting row and one lost call. Once every lost row was entered, no call was unexplained, so the repeats behind the named row left.

A lost row that is entered by hand now puts its call into `ferry.doubts`. Every row with a drawn key waits until the operator has deleted it there. A row that the app's own code makes again still needs no operator.

`TestARowInDoubtWaitsForACallThatIsStillOpenAndLeavesOnceThatIsExplained` shows it.

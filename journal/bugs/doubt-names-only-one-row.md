# An operator who followed each doubt still paid twice

An independent tester, a model, restored 24 orders whose triggers had paid, and did what each [`doubt`](trigger-on-several-pairs-pays-twice.md) said. The carrier was paid 42 to 45 times.

The problem named one waiting row and one lost call. Once every lost row was entered, no call was unexplained, so the repeats behind the named row left.

A lost row that is entered by hand now puts each of its pair's waiting rows with a drawn key into `ferry.doubts`. They stay until they are cancelled or deleted from there. A row that the app's own code makes again still needs no operator.
A repeat that is made only after the lost row was entered is not seen, so the manual says to wait for an empty inbox. `TestARepeatThatIsMadeAfterItsLostRowWasEnteredIsInDoubt` shows that as an expected failure.

`TestARowInDoubtWaitsForACallThatIsStillOpenAndLeavesOnceThatIsExplained` shows it.

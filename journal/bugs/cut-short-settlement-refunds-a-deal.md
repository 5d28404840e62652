# A settlement that was cut short let an executed deal be refunded

An independent tester, a model, lost both legs of a committing deal. One had committed, and its file said so in a later part. `apply` was killed after the first part. The other member's file then refunded the deal, and a repeat of the first was refused.

**Cause.** The source took a closed route for a leg that would say no more, though the first part closes it.

**Fix.** Under rules 6 the source notes every leg that a settlement names, and waits for a gone leg until it has a note or an ending. Legs that still run decide a deal as before. Rules 5 cannot change.

**Cost.** Such a deal stays open until the file is applied again. So does one whose leg was settled under rules 5, which kept no note.

**Test.** `TestR29ADealWaitsForThePartOfASettlementThatNamesItsLeg`.

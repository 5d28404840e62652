# A retirement left another ledger's leg locked for good

An independent tester, a model, found it. A deal's source was lost after only one leg had heard commit. Both survivors settled, and the one whose leg aborted then retired.

**Cause.** A leg aborts in silence, and says so when it is asked. A ledger said that it was drained of a leaving peer without looking at legs, whose source is a third ledger.

**Fix.** `Drained` is false while an open leg lacks that peer's last word. No block changes. A retirement may wait ten minutes for the leg's next question.

**Test.** `TestR21AMemberCannotLeaveWhileAnotherLegNeedsItsWord`.

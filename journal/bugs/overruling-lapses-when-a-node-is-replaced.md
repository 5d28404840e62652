# An overruling lapsed when a node that had been told was replaced

An independent tester, a model, found it in the fix that [stores an overruling](overruled-dismissal-ends-every-warm-node.md). Two of four nodes were told to proceed, and one of them was later replaced. The new node ended, and restarting one node at a time halted the ledger.

**Cause.** Only the notes of present nodes count, and a node that had counted enough of them kept the result in memory alone.

**Fix.** A node that has the word of over a third signs it, stores it and leaves it with its siblings. A node has one note, so each write now adds to it: an overruling keeps the dismissal, and a dismissal keeps the overrulings.

**Cost.** A node waits once for its siblings to take that note, and for a silent one until its patience ends.

**Tests.** `TestAnOverrulingOutlastsTheNodesThatWereTold`, `TestAnotherDismissalKeepsAnOverruling` and `TestTakingUpAnOverrulingKeepsAnotherDismissal`.

# One gate of a restored ledger passed for a quorum

A tester, a model, found it on running programs. A restored ledger had made no block, and its bucket lost three gates of four. A reseat asked for no word, and named nobody as unstopped.

**Cause.** There were two. For data at its generation's base, any one gate counted as a quorum. Mending that did not mend the case: data from the bucket is of the generation before, whose gates were all there, and the running generation was never looked at.

**Fix.** A recovery needs a quorum's gates in the data's own generation, and in the last that has any. It passes over one that is stopped already, or that only a faulty node's store announces.

A plain restore also passes over a later generation with too few gates, if none names another place. One machine's mistaken `vouch` leaves exactly that, and the manual's way back needs no flag. Those validators are still stopped, and one whose gate is lost cannot sign. A reseat and a settlement take the doubt.

**Test.** `TestOneGateOfARestoredLedgerIsNoQuorum`.

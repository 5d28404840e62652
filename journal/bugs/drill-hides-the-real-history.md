# Readers of the archive followed the wrong generation

An independent tester, a model, rehearsed a restore on the real bucket while the ledger ran on. Every reader then took the rehearsal for the ledger, and a settlement rolled back executed calls. With a network file from before a rotation, readers also stopped in silence at an earlier generation.

**Cause.** A reader took the latest generation that it could prove, and looked at no other.

**Fix.** It refuses if an earlier generation made a block after the latest began, or if a later one can be neither proved nor ruled out. The operator then names the true one, as `archive@GENERATION`. Running validators tell `doctor` of a later generation. A faulty node can force that refusal by making a folder.

**Test.** `TestARehearsalHidesNothing` and `TestALaterGenerationThatCannotBeProvedIsARefusal`.

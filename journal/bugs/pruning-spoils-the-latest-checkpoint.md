# Validators deleted copies that a restore insisted on

An independent tester, a model, had two checkpoints fall in one span. `restore` then refused the archive for want of a block that the span had. The earlier of the two kept checkpoints nearly always had this fault.

**Cause.** Validators delete a copy once its span is archived, but `restore` read the span of a checkpoint only from copies.

**Fix.** `history.Salvage` reads each block from its span, its copies or their versions, whichever is sound.

**Test.** `TestAfterAPruningBothCheckpointsRestore`.

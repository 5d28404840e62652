# `restore` refused a sound archive after two changes of validators

An independent tester, a model, replaced two validators in turn, and lost the site. `restore` and `calls --from archive` said that a block was missing, though every object was there.

**Cause.** The blocks before a checkpoint were checked against the sets that the machine knew. A node's machine knows only the first and the last. The tests shared one network file, which had them all.

**Fix.** Hashes prove those blocks, and the rebuilt state's rotations say who attested them. A checkpoint of a set that the machine never knew is proved by going back from a later block. That reads every block since that set took office, unless the admin's network file is at hand. See [the decision](../proving-old-blocks.md).

**Test.** `TestALedgerComesBackAfterTwoRotations`, `TestTheSetInOfficeProvesACheckpointOfTheOneBefore` and `TestAfterAnySequenceOfChangesEachMachineProvesEveryBlock`.

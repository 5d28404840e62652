# A node of the second release crashed if it started after its ledger had left rules 2

An independent tester, a model, stopped such a node across `upgrade --without`. At its next start it panicked, or blamed its peers' blocks, in place of saying what to install. Its data was sound.

A node that runs at the upgrade's block stops there and says why, and does so at every later start. One that has missed it copies a state that it cannot run, and
panics as it closes its store. That is in a released binary, and its peers cannot help: they no longer have the blocks that would lead it to the upgrade.

So under rules 2 `admin upgrade` leaves out only a node that answers. With `--at` that must also have a later release, since it could be stopped before the block.
A line in the manual was the first answer, for fear that a ledger with a dead machine could then never upgrade. It can: `node add --replace` works under rules 2.

The tester's script now stops at that refusal. A node that dies in the moment between its answer and the block, or that is put back on the old binary and old data afterwards, can still crash so.

**Cost:** a ledger under rules 2 must start, replace or remove a silent node before it upgrades, whichever release that has.

`TestANodeOfTheSecondReleaseThatIsLeftOutSaysWhatToInstall` runs that release, and `TestALedgerWithADeadMachineLeavesRules2OnceThatIsReplaced` takes the way out. Both were seen to fail without the check.
`TestANodeOfTheSecondReleaseThatLacksTheUpgradesBlockSaysWhatToInstall` shows an empty node that blames its peers' blocks, as an expected failure.

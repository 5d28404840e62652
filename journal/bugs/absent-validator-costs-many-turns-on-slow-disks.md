# On slow disks, one absent validator cost seven rounds

An independent tester, a model, made each sync take a second, and stopped one validator of four. The call that met its turn waited for 45 s.

**Cause.** After round 0 a proposer syncs before its proposal leaves, and the others' wait allowed nothing for that.

**Fix.** A validator waits longer for a proposal by three times its own last sync, and lets its stamp be that much older. I first changed only the wait, and two sound proposals were then refused for their age. Doubling the wait in each round would still have lost sound proposers' turns at every such height.
**Cost:** just after a slow sync, a proposer that has failed unnoticed is waited for that much longer.

**Tests.** `TestOnSlowDisksAProposalIsNotRefusedForItsAge`, `TestAValidatorWithASlowDiskWaitsForTheProposersSyncs`, and two cases of `TestTimeouts`.

# After `--accept-loss`, the ledger answered nobody

An independent tester, a model, deleted the copies of one recent block, and restored two machines of four. The other two waited for ever for blocks that no node had, and the sound blocks around the lost one were gone too.

**Cause.** At the first block that it could not read, `restore` left the whole gap to spans that had never been archived.

**Fix.** It stores every block that it can prove, and a hole for each of the rest. The block before a lost one may lose its attestation, which was in the lost copies. It is then kept without one, so its calls can be looked up and not proved. `--accept-loss` now checks the old spans too, unless `--skip-history` is given.

**Test.** `TestAnAcceptedLossCostsOnlyTheLostBlock`.

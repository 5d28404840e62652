# `--from archive` panicked for a simulated ledger

An independent tester, a model, ran `calls` and `proof` with that flag, and both panicked.

**Cause.** The reader assumed that the ledger had validators.

**Fix.** It refuses every other engine at once.

**Test.** `TestASimulatedLedgersArchiveIsRefused`.

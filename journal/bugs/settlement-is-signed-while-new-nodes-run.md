# A settlement was signed for a ledger that ran on new nodes

An independent tester, a model, found it. A member replaced all four of its nodes. On a machine with older files, `settlement sign --no-archive` then succeeded, though the ledger was making blocks.

**Cause.** The command tried only the addresses in its own files.

**Fix.** It also tries those in the latest record that any member has. If the survivor does not answer, nothing shows that the files are current, so the command refuses. Signing out of the survivor's reach now costs a flag: `--without` with its name.

**Test.** `TestNoSettlementIsSignedWhileANodeRunsWhereOnlyTheSurvivorKnows`.

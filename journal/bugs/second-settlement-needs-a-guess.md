# After one settlement, the others needed `--roll-back-rest`

An independent tester, a model, found it in the fix for `settled-member-returns-and-executes-refunded-calls`.

**Cause.** A survivor that has settled refuses to clear the gone ledger's start, and `settlement sign` counted that as silence.

**Fix.** The command says that it takes the ledger for gone. Such a survivor's answer is then a denial, unless it shows a later block or segment, since it takes nothing more from that ledger.

**Test.** `TestEachSurvivorSettlesOnTheArchivesWordOnceNoNodeRuns`.

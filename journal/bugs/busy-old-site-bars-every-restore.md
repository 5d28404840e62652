# A busy old site barred every restore

A tester, a model, had an old site that nobody could reach go on making calls. Ten restores of ten were refused, since a member held a later block than the one just read, and no flag helped. 0.7.0 does the same.

**Cause.** Every check came before the stop, so that a refusal stops nothing. But a ledger that runs always has a later block by the time that the members are asked.

**Fix.** If the archive has itself gained the block that is shown, the first reading is only outrun, and not stale. The restore then stops the validators and reads again, and that reading is excused nothing. A node that answers at its own address with a later block still refuses it, so a healthy ledger is not stopped by mistake.

A second tester then had a distant restore, or a rehearsal, call such an archive damaged. The reader kept its listing of the last folder, and listed the folders only afterwards, so a new one seemed to lie beyond a gap. It now lists the folders first, as `TestBlocksThatComeDuringARebuildAreNoSignOfDamage` shows.

**Cost.** One more look at the archive before such a refusal.

**Test.** `TestARestoreStopsASiteThatIsStillBusy`.

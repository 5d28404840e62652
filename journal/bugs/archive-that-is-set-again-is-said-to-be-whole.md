# An archive that was set again passed for whole

An independent tester, a model, ran a ledger without its archive for a while, and set the same one again. The metrics and `doctor` said that all was archived, and `restore` found most spans missing.

**Cause.** A node counted spans as tended with no archive too, and began again only for another place.

**Fix.** It notes that it has run with none, and begins again. A span that has vanished also leads to its neighbours at once, so a bucket that was emptied does not wait for the patrol.

**Test.** `TestAnArchiveThatIsSetAgainCountsOnlyOnceItHasBeenFilled` and `TestASpanThatHasVanishedLeadsToItsNeighbours`.

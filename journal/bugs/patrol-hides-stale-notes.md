# The patrol could hide that a node's notes were of another history

A model saw `TestNotesThatOutliveTheirHistoryGetNoFalseSpanEntered` fail once. A false span was entered in the catalog. With twelve runs at once on four cores, that took about one in a hundred.

**Cause.** A start checks only its last opinion against its blocks. The patrol ran beside that check, and could replace that opinion first, so the earlier false ones stayed.

**Fix.** No span is tended before the check. The same stress then had no failure, where it had had 17.

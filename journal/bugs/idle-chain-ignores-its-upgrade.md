# An idle Cosmos chain ignored its upgrade

An independent tester, a model, suspected it after finding the same in simulated ledgers. A test confirmed it: with `empty_blocks = false`, the ledger stayed under its old rules until other work came.

A planned upgrade did not count as work. It now does, from the first block that is under rules 6. Earlier blocks must be those that the fifth release makes, and that release stops just there.

**Cost:** under rules 5, an upgrade for a later height, or of contracts alone, still waits for other work.

`TestAnIdleLedgerTakesItsUpgrade` shows it.

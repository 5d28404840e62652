# One absent validator kept a new ledger from its first block

An independent tester, a model, found it. Three of four validators made no block, and no command let them.

Block 1 needs every validator, since the absent one may hold the only history.

`ferry proceed` now takes the names of nodes. A bare quorum still waits.

`TestBlockOneGoesWithoutAValidatorOnlyOnTheOperatorsWord` shows it, and `TestAnEmptyLedgerProceedsOnlyOnItsNodesOwnKeys` does on real processes.

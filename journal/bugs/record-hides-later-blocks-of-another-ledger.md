# One member's record hid a ledger's later blocks from it

An independent tester, a model, found it with real processes. A third member listed the key of a ledger's node as its own. When that ledger was put
back, its peer showed it the third member's blocks, and it went on.

A witness took its caller for a node of the first ledger that listed the key.

The asker now names its ledger, and the witness checks the key against that one. An older asker names none, and gets the blocks of every ledger that
lists it. Handovers are kept under each. It costs nothing. `TestALedgerThatListsAnothersKeyHidesNothingFromIt` shows it.

# One node could hide problems from `doctor`

An independent tester, a model, ran a validator that claimed to have counted for longest, and gave no counts. `doctor` missed fifteen rollbacks in a row.

It took the whole tally from one node. By reading, one node could also hide every route's findings by naming a stuck handler, excuse a route with an expired root or a false cursor, and have a sound key blamed. A service that merely rested hid the other findings too, and so did an idle ledger's first block, which made every node seem behind.

Each such figure is now [weighed by seats](../one-nodes-word.md). A gateway also bounds a block's `steps` by the other nodes'.

**Cost:** `doctor` asks every node for its cursors, in place of one.

`TestS2OneNodeHidesNothingAndAccusesOnlyUnderItsOwnName` and `TestARestedServiceHidesNoOtherProblem` show it.

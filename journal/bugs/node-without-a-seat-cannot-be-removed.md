# A node that had lost its seat could not be removed

An independent tester, a model, rotated five validators to four. The fifth node could not be removed, because a record had to have a node for each of the genesis's validators.

That check now applies only to a member's first file, and to ledgers without records. `node remove` has its own. Publishing the present validators in place of the first was no way out, since a new machine derives the genesis from the record.

The last release takes such a record for a garbled one. So the command wants rules 4 on the ledger itself, and a peer keeps the former machines until it is upgraded. See `TestANodeThatHasLostItsSeatCanBeRemoved`.

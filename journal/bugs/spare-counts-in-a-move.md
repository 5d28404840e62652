# A spare counted as a validator in a move of the bucket

A tester, a model, gave two of four validators credentials that did not open the new bucket, beside a spare whose did. `ferry admin archive` reported success, and the ledger halted. It also reported success when it was given the address of a bucket that had been emptied.

**Cause.** The command counted the nodes that answered. A node that was bound to that address already checked nothing.

**Fix.** It counts seats, by the same proofs as any reader of a ledger, and takes the edition from those alone. A node that has the address already probes it too, and looks for the gates that it has opened there.

**Cost.** One more link to each node, and a probe for each repeated request.

**Tests.** `TestASpareCountsForNothingInAMove` and `TestAMoveToTheSameBucketFailsOnceThatIsEmptied`.

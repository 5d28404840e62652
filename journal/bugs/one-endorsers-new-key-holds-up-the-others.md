# One endorser's new key held up the others' endorsements

A reviewer, a model, found it in [an earlier fix](withdrawn-endorsement-admits-a-newcomer.md). Two endorsers had seen a third's record under a new key, which the ledger had not approved. Neither of their words counted, though two were enough.

A word did not count while the ledger lacked any record that its endorser had seen. All that is needed is that it does not count together with the outdated word.

The ledger now counts a newcomer's backers in two ways, without those who outdate another and without those who are outdated, and takes the larger number.

`TestARecordThatTheLedgerLacksCostsOnlyItsOwnEndorsersWord` in `broker` shows it.

# A new network repeated a pilot's webhook IDs

An independent tester, a model, founded a second network with the same ledgers' names. The service took its first call for a repeat, and never did the
work. An ID came from the pair and index alone.

On a ledger that was founded under rules 6 or later it also comes from the network's name and that ledger's genesis time. Every copy reads those from
the network file, so none needs state. Older ledgers keep their IDs. A call's two ends no longer share an ID if either ledger is new.
`TestALedgerOfAnEarlierReleaseKeepsItsIDsAndANewOneHasItsOwn` shows it.

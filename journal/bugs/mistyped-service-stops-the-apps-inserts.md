# A mistyped service stopped the app's inserts

An independent tester, a model, started a copy for a service that does not exist. Its name stayed in `ferry.services`, so no insert could leave out
its source any more. It had been entered before the ledger was asked.

Both connectors now open a stream for the service before they store anything. A name that is there already must be deleted by hand, and so must that
of another service which does exist.
`TestAMistypedServiceLeavesNothingBehind` shows it.

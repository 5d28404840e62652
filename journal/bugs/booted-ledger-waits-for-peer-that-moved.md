# A ledger that booted never found a peer that had moved

An independent tester, a model, found it with real processes. While a ledger was off, its only peer moved its node, or replaced two of four. After the boot the ledger asked
the old addresses for ever, beside relays that had the new record. The third release, which waits for no peer, went on.

A node learns records from its own ledger, and that takes none until the wait ends. The search also listed its sources only once.

A relay that finds a node not answering now offers the other members' changed records to all of that ledger's nodes. Each keeps those that follow its own, in memory and for the
search alone. The search lists its sources anew while it waits.

Asking the peer's remaining nodes would not find one that has no node left at an old address. Restarting the node at each record would have let a member keep it from ever starting.

The cost is a few requests for each relay that meets such a node. It takes some seconds, and one relay of this release. The search uses a suspended peer's record too.

`TestALedgerThatBootsFindsItsPeerAfterAMoveThatItMissed` and `TestAPeerThatReplacesItsNodesWhileItIsAwaitedIsAskedOnTheNewOnes` show it.

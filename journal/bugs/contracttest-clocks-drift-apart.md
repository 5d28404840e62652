# The ledgers' clocks drifted apart in contracttest

A tester, a model, sent a few hundred calls from one ledger of a `contracttest` network. Calls to that ledger then expired at once.

Each `Send`, `Cancel` and `Invoke` makes a block on its own ledger alone, which moved only that clock on by a second. The other ledgers then
wrote deadlines that had already passed there.

Such a block now moves every ledger's clock, by a millisecond. A first try moved them all by the second, but a long batch of calls then expired
before the test had run the network. `TestOneLedgersCallsDoNotExpireAnothers` shows both.

# A client with no key could take all of a node's connections

An independent tester, a model, began an `Exchange` on as many connections as a node keeps, and finished none. A relay that restarted
could not get in, since any call kept its connection from being closed as idle.

Only a [known caller's](../callers-accounts.md) call does now. The cost is that a stranger's call may lose its connection at that limit.
`TestAStrangersCallDoesNotHoldItsConnection` shows it.

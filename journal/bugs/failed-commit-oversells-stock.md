# A worker voted on after its Commit had failed, and sold one item twice

An independent tester, a model, made a Go worker's `Commit` fail while orders came. Up to 28 of 800 items were sold twice.

`Work` gives back a block's reservations just before `Commit`. After an error they were neither reserved nor applied, and the offers'
goroutine could take the lock and vote before the context ended.

The first error of either handler is now kept under that lock, and neither runs after it. This costs nothing.
`TestNoHandlerRunsAfterOneHasFailedW2` shows it. It drives the two steps by hand, since the race needs a starved core.

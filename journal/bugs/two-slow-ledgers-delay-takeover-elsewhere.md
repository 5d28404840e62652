# Two slow ledgers delayed a takeover on a healthy route by 20 s

An independent tester, a model, slowed the links to two ledgers of four, and killed the owner of a route between the other two. A quarter of
the links set the whole relay's [strain](../relays-on-nodes.md), and every route waited four strains.

A route now takes no more strain than its own links show. The same mistake was in two more places: a relay that rests between sweeps still
sweeps its prompt links, and a route with late links teaches the others no patience. The takeover takes 0.6 s. The cost is on starved
machines, where a route whose two links last answered promptly is no longer held back; that was not measured.

`TestR16SlowLedgersStrainOnlyTheirOwnRoutes` shows it.

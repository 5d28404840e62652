# A source's listing left out a deal's later legs

An independent tester, a model, reconciled two ledgers by pair and index, as the manual says. The destination listed indices 1, 2 and 3, and the source only 1 and 3. Index 2 was a deal's second leg.

The listing and its index knew only the outcome's own place, which is the first leg's.

An entry now [has all of its deal's legs](../deals-legs.md), and a listing by peer gives the leg at that peer. The cost is that a source's listing by peer reads the service's blocks with every peer.

`TestADealIsListedByItsLegAtThePeer` in `internal/ops/cli` fails without the fix.

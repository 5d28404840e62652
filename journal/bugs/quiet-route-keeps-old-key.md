# A quiet route with no watchers kept a replaced key

An independent tester, a model, suspected it from reading. Only a route's own three relays brought its source a new key, so with those down
a dishonest relay could get the next segment under a key that had leaked.

Every relay that sees a ledger's key change now offers it to all other ledgers at its next sweep. That costs one small message for each
relay and ledger at each change. A relay that starts after the change brings the key only with its first read of the route.
`TestR19ASweepTakesANewKeyToRoutesThatNobodyWatches` shows it.

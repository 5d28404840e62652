# Nine missed rotations each way shut a route

Open. The manual admitted it, and a model reproduced it on real processes. Two ledgers each rotated nine times while no relay ran, and a call between them was then saved and had no outcome in 20 s. After eight it was executed.

**Cause.** The segments with the rotations wait for their destination's key. That key's announcement has only the last eight rotations, which bounds the signatures that it makes a block check.

**No fix was tried.** A ledger could take a peer's rotations eight at a time and remember how far it has come. That needs a new kind of transaction, and so new rules.

**Test.** `TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed`, as an expected failure.

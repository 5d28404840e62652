# Nine missed rotations each way shut a route

The manual admitted it, and a model reproduced it on real processes. Two ledgers each rotated nine times while no relay ran, and a call between them was then saved and had no outcome in 20 s. After eight it was executed.

**Cause.** The segments with the rotations wait for their destination's key. That key's announcement has only the last eight rotations, which bounds the signatures that it makes a block check.

**Fix.** The first guess was a new kind of transaction, and so new rules. But a key is used only by the node that encrypts, and no block needs it. A node that cannot check an announcement now names the last root that it knows.
The relay fetches the rotations after that root from the destination, 96 KiB at a time, and the node follows them in memory. Once the segments have crossed, a block takes the key as usual.
Raising the eight was rejected, since 0.7.0 cannot decode a longer announcement, and any number is a limit.

**Cost.** One more method and three fields between relays and nodes. The relay and both nodes need 0.8.0. A read with a bad announcement has the node check up to a page of signatures.

**Tests.** `TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed` was the expected failure, and now also runs with old keys held. `TestR19ANodeEncryptsOnlyToAKeyThatRotationsLeadTo` tries gaps, pages, retired validators and a replay.

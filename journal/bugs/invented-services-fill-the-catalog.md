# Calls to invented services exhausted their destination's memory

A tester, a model, made a million calls, each to another service that did not exist. The destination's nodes passed 2 GiB.

**Cause.** The catalog named the callee of every verdict, in the state, the span's page and the index.

**Fix.** If one peer's calls are rolled back at over 16 services in a block, its line has one topic that answers a search for any service. A node's own index does so at once, and the state from rules 8 on. The state notes that height, so that a page can still be made again from its blocks.

Leaving out the verdicts `unknown service` would not do, since a call to such a name can also expire or be cancelled. Marking them in the block would have changed the events that gateways and proofs read.

**Cost.** A listing of any service's incoming calls reads such a block.

**Test.** `TestInventedServicesTakeBoundedRoomInTheCatalogAndHideNoCall`.

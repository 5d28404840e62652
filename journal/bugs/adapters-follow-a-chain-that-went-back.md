# Adapters followed a Cosmos chain that had gone back under the same ID

**Found by** an independent tester, a model.

**How it showed.** After a restart from an early export, an executed call was not found, and the chain froze its honest peer.

**Cause.** The kept head of the log was compared only if the chain ID had changed, and was then overwritten.

**Fix.** Every header's log must go on from the kept head, which is now replaced atomically. Only `ferry cosmos trust` gives it up, and not when it
merely replaces an expired root. A header that is not the last one's child costs a few more proofs, and an adapter answers nothing beside a node that
is behind what it has proven.

**Test.** `TestAnAdapterRefusesAChainThatLacksABlockThatItHasProven`.

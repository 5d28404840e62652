# Relays shunned a Cosmos chain's sound adapters

The README listed it with no test. A tester, a model, then counted 5 to 24 cases in two minutes, with three adapters and four relays whose
deliveries were slow to reach a block. A relay shuns only as many nodes as may be faulty, so each case also pardoned any true liar.

An audit gives the other nodes about 100 ms to bear out what the node in use has said. That suits Ferry's own engines, whose nodes pass deliveries to
each other. Adapters do not: one hears of another's delivery only from the block that has it, once its own node has run that.

A fault that an audit finds in an adapter must now be found again by one that waits four blocks at each step. The cost is that a lying adapter
holds up a lone relay for about ten blocks, where it was under a second. A standby at another adapter steps in as soon as before. An adapter that gets
nothing into a block for that long is still left, even if the chain's queue is to blame, since a relay cannot tell that from a lie.

`TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock` failed without the fix, and `TestR16ARelayLeavesAnAdapterThatClaimsWhatItDrops` holds the other side.

## Leaving without shunning

Such an adapter was still shunned, so for five minutes the relay would not use it even if the others failed. No longer wait mends that, since a chain's queue has no bound.

The relay now only moves on from an adapter whose one fault is a delivery that the others lack. It comes back when the next fails or is left in its turn, and no true liar is
pardoned. For five minutes it does not come back merely because the adapter is near, or a near liar would cost it ten blocks every half minute. The cost is that a relay which
leaves the sound adapters for some other reason meets the liar again, and loses those blocks once more.

`TestR16ARelayComesBackToAnAdapterWhoseChainWasBusy` failed without this. No test holds the part about nearness.

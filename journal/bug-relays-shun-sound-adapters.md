# Relays shunned a Cosmos chain's sound adapters

The README listed it with no test. A tester, a model, then counted 5 to 24 cases in two minutes, with three adapters and four relays whose
deliveries were slow to reach a block. A relay shuns only as many nodes as may be faulty, so each case also pardoned any true liar.

An audit gives the other nodes about 100 ms to bear out what the node in use has said. That suits Ferry's own engines, whose nodes pass deliveries to
each other. Adapters do not: one hears of another's delivery only from the block that has it, once its own node has run that.

A fault that an audit finds in an adapter must now be found again by one that waits four blocks at each step. The cost is that a lying adapter
holds up a lone relay for about ten blocks, where it was under a second. A standby at another adapter steps in as soon as before. An adapter that gets
nothing into a block for that long is still left, even if the chain's queue is to blame, since a relay cannot tell that from a lie.

`TestR16ARelayKeepsAnAdapterWhoseDeliveryAwaitsItsBlock` failed without the fix, and `TestR16ARelayLeavesAnAdapterThatClaimsWhatItDrops` holds the other side.

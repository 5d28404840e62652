# A damaged block kept a new node waiting for spares that were off

A model found it by reading, and a test then showed it. A new node goes without a block that is damaged everywhere only once the silent peers are [too few to supply it](hole-replaces-a-sound-block.md).
Three spares that were off counted as such peers, so the node never answered.

A node that is level knows how many seats there are, and which peers have proved theirs. Silent peers beyond the seats that are left must be spares, and it no longer waits for them.

The cost is that a block which only stopped spares still have is a hole on the new node. It stays on those spares, and can be read once they run. Under rules 2 no peer proves its seat, so
the node still waits for as many silent peers as there are validators.

`TestSparesThatAreOffAreNotAwaitedForADamagedBlock` shows it, and I saw it fail without the fix.

# Another history's decision could pass for that of a node's last block

A model found it by reading. A node that has copied a state lacks the precommits of its last block, and took any decision of that height with a quorum's. After the ledger was put back, a node with the false history
could supply its own. The node kept that on its disk, and ignored every true proposal, since none followed it.

A block's state statement is salted from its manifest's seed, in every release that has one. The decision must now have that seed. Comparing times was the first idea, but a block's time may be ahead of its stamp.

It costs one hash. I saw `TestR15ANodeTakesOnlyTheDecisionOfItsOwnLastBlock` fail without the fix. It was not run on real processes.

Until it has that decision, a node still cannot tell which block the next decision follows. It would run a false one, find its result outvoted, and exit without publishing it. That was only read.

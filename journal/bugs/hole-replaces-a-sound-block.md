# A hole took the place of a sound block

An independent tester, a model, flipped one bit on one of three nodes. A second got a new disk while the third was down, and stored a hole. When the third
later got a new disk too, the block was gone.

A node took a block for damaged on the word of f + 1 peers, which is one in so small a ledger, and never asked again.

The peers that have not answered must now also be too few to supply it. Waiting for all of them would have let one liar, or a spare that is off, keep every new node out.
A hole still replaces a block of which only f sound copies are left, since no node would believe those. The cost is that a new node waits for a peer that may have the block.

`TestAnEmptyNodeWaitsForAPeerThatMayHaveADamagedBlock` shows it.

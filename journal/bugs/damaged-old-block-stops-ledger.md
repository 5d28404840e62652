# One wrong bit in an old block kept a ledger from starting

Two independent testers, both models, found it: the block had to be the last of a history file. `Open` read and checked that whole block, only to
learn where the file ended.

It now takes the end from the block's header, or from its offset if the header is damaged. The offset alone, as both testers suggested, would let one
wrong bit there send the next append over older blocks.

It costs nothing. `TestADamagedOldBlockFailsOnlyItsOwnRead` damages the header, body and offset of each old block in turn.

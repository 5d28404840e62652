# One node with a false history kept three sound validators from starting

An independent tester, a model, found it with real processes, in about one of ten restarts. One validator ran on with a longer, false history. The other three stopped when one had the last block's attestation, and two had only signed it.

The one was not yet cleared, saw a peer far ahead, and had no offer of its next block, so it began to copy. A node that copies gives no attestation. The two stayed one block short, so they could not clear it.
That lasted until the false node was stopped. A liar that claims a great height would do the same.

A node now takes a peer that awaits one of its last two attestations as work to lose, like an offer of the next block. Over a third that are past it still make it copy.

It costs no speed. One liar can delay a copy that under a third call for, as it could already by offering a block.

I saw `TestR15ANodeCopiesNothingWhilePeersAwaitItsLastAttestation` fail without the fix. The tester's case, which is a race, no longer halts.

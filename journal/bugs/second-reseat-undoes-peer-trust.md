# A second reseat led a peer back to the first one's validators

An independent tester, a model, carried out two orders in a row. A peer that was told to trust the second set changed to the first by itself.

**Cause.** The second set attested every unattested block, and so the first order's rotation.

**Fix.** A rotation that a reseating has overtaken is attested by a fixed key that nobody trusts, and the next block's hash proves it. Replacing the block would not cover an ordinary rotation, whose block may have calls. Nodes of earlier releases cannot copy such a block.

**Test.** `TestNoPeerFollowsAnOrderThatAnotherHasOvertaken`.

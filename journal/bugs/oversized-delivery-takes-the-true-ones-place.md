# On a Cosmos chain, an oversized delivery kept the true one out of a block

An independent tester, a model, noticed by reading that `View.Admit` did not check `delivery_bytes`, though a block does. A test confirmed it.
Anyone with an account could join true segments into a delivery over the terms. It was admitted, made each honest delivery of those
segments a duplicate, and was dropped at the end of the block. Repeated in every block, that would stop the route.

Under rules 4, `Admit` refuses it. The module's mempool refuses it under any rules, since that changes no block's result. Under older rules a
proposer can still put one in its own blocks, which costs no more than leaving the true delivery out.

`TestAnOversizedDeliveryIsNotAdmitted` failed on both counts without the fix.

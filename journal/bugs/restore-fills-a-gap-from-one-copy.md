# `restore` filled a gap from one copy at a time

An independent tester, a model, restored from a node that was still copying its history, beside other nodes' data with flipped bytes.

- With two copies that were damaged in different blocks, one block became a hole on every node, though the second copy had it. Listings were `HISTORY_LOST`.
- With the gap's last block damaged in the only copy, `restore` refused the latest data.

**Cause.** Once it allowed holes, it took the rest of the gap from the first copy. And it tied a copy to the source's history by the gap's last block alone.

**Fix.** It opens all the copies, and takes each block from the first that can read it. A copy is tied to the source by the first block from the gap's end on that can be compared.

**Cost.** The machine's stores are open together. A copy that ends before the gap does is still of no use, since nothing shows that it is of the same history.

`TestRestoreFillsAGapFromEveryCopy` has both cases, and fails without the fix.

## Blocks that only the log has

With that fix the tester's second case was still refused: the cause above was a guess from the code, and holds only for damage from before the last checkpoint. After that, a store
ends its history at the damage, as it does after a power cut, and the node's next start takes the rest from the log. `restore` now reads such blocks from the log too, each with the
attestation that the next one's note has. `TestRestoreFillsAGapFromALog` fails without that.

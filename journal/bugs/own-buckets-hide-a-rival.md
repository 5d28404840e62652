# With a bucket for each node, most nodes saw no rival history

A tester, a model, put four nodes back to a snapshot and went on without their buckets. When those returned, at most two said that the ledger had two histories.

**Cause.** The look for a rival listed every store, and read each object from the node's own. One copy proves no block.

**Fix.** The [walk](../one-reader.md) reads through the site that has listed, whichever folder its caller names.

**Test.** `TestEveryNodeFindsARivalThatOnlySeveralStoresProve`.

# A full node could forge a Cosmos ledger's state after an export

**Found by** an independent tester, a model.

**How it showed.** For some seconds after a restart from an export, a query gave a value that no block ever held.

**Cause.** An adapter took a parent header whose hash was the one that the child names. A first header names an empty one, and CometBFT gives an empty
hash to any header with no validators.

**Fix.** The link refuses a malformed header, and a first header has no parent. An adapter that needs an earlier state loads the newest instead, which
costs it one pause.

**Test.** `TestAFullNodeCannotGiveTheFirstHeaderAParent`.

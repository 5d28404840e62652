# Nodes that were still starting wrote a checkpoint to an empty bucket

`TestAnEmptyBucketIsNoWitnessOfAYoungLedgersColdStart` failed once, on a busy machine. The power was cut with a block decided and not yet stored. Each node ran it again at its start, and a second later the emptied bucket had a checkpoint.

**Cause.** A start takes a bucket for the ledger's only if it has a checkpoint, since a waiting node copies its own last block there. But any block that a node ran could begin one, also before its start was over. The lost gates still kept these nodes from signing.

**Fix.** A node with off-site blocks begins no checkpoint until its start is over.

**Test.** `TestNoCheckpointBeginsUntilTheStartIsOver`.

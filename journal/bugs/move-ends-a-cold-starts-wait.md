# A move to an empty bucket ended a cold start's wait

An independent tester, a model, put a ledger back to a snapshot from the middle of a block, with its bucket out of reach, and moved it to an empty one. The ledger ran on from old data with nobody's word, and denied a saved call.

**Cause.** The waiting node copied its own unattested block there, and then took that for the archive's answer.

**Fix.** An archive answers for a fenced ledger only if it has a checkpoint, which no waiting node makes.

**Cost.** A cold start between a move and the first checkpoint waits for `ferry proceed`.

**Later.** A ledger of 64 blocks or fewer still took an empty archive for an answer. It may have no checkpoint yet, so a copy of its first block now stands for one, which no waiting node writes either. `TestAnEmptyBucketIsNoWitnessOfAYoungLedgersColdStart` shows that. Data of two blocks or fewer cannot tell, since its node may rightly have copied neither.

**Test.** `TestABucketWithNoCheckpointIsNoWitnessOfAColdStart`. Its first form deleted the checkpoints after a power cut, and failed once in 18 runs, probably since the bucket then finished an upload. Its bucket now never takes one.

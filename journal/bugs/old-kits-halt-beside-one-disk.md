# Kits from before a move halt a ledger that has one disk left

An independent tester, a model, moved a ledger's bucket, and then started three of its four validators from kits that were older than the move. They copied the fourth's blocks, found their gates closed, and signed nothing. No call was lost.

**Cause.** A node takes another bucket only on the word of over a third of the seats, and only one knew of the move.

**Why it stays open.** The three have two more hints: the survivor names the new bucket, and so do their old gates. But gates are not signed, and any node can write to a shared bucket.
So one faulty validator can make the very same evidence with no move. It copies the objects to a bucket of its own, marks the three gates as moved there, and names that bucket. The ledger would then confirm calls through a fence that the liar owns.
A fix needs a signed word of the move in the former bucket, which is a new format of the gate. It was not built.

**Remedy.** The operator's word will do. Once the three have the survivor's `archive.json`, the ledger goes on with no restore.

**Test.** `TestThreeEmptyValidatorsWithKitsFromBeforeAMoveFindTheBucket` shows the bug as an expected failure, and then the remedy.

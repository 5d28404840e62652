# After a reseat and a rotation, no node could copy the history

An independent tester, a model, reseated a ledger and then changed a validator. No new node caught up, and no backup could be made. After a restore from the archive, the ledger answered no app.

**Cause.** A reseating's block is attested by the set that it seats. A node tried three sets for it. Two needed that very block, and the third was the set now in office.

**Fix.** `catchup.Succession` takes the set from the block's own statements, once hashes have proved the block. The block before may cost one more request.

**Test.** `TestALedgerComesBackAfterAReseatAndARotation` and `TestEachBlockTakesTheAttestationsOfItsOwnValidatorsAlone`.

# A mistyped first block was kept for good

An independent tester, a model, gave a `--from-block` that the ledger had not reached. Both connectors stored it before it was refused, and ignored
the corrected flag. Once the ledger had passed that block they began there, and skipped the verdicts before it.

The flag is now checked before anything is stored. A stored cursor that no event has come by gives way to an earlier block. The PostgreSQL connector
refuses any other block outside the range that it has taken.
`TestABackupFromBeforeTheFirstStartHidesNoCallAndKeepsNoMistypedBlock` and `TestAFileThatIsCutOrLostHidesNoRollback` show it.

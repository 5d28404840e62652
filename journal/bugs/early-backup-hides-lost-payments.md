# A backup from before the first start hid lost payments

An independent tester, a model, restored such a backup and gave `--from-block 1`. A payment whose row was lost became no stray, because the cursor of
outcomes always began at the present.

Outcomes now begin as verdicts do. So a service that has made calls needs `--from-block` at its connector's first start.
`TestABackupFromBeforeTheFirstStartHidesNoCallAndKeepsNoMistypedBlock` shows it.

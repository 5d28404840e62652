# A state file that was cut short crashed the webhook connector

An independent tester, a model, cut the file short. Each start died of SIGBUS, on a mapped page past the file's end.

The connector first compares the file's length with its count of pages, and says what to do.
`TestAFileThatIsCutOrLostHidesNoRollback` shows it.

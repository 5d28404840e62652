# A worker's vote halted its ledger for good

An independent tester, a model, tried [kept lots](../renewals.md) before their release. Three copies shared a service, one kept the lot of a slow call, and a copy that does not share won a vote. Every node then exited with "worker record: malformed encoding", and again at each restart.

A lone shift that took the baton cleared the crew, but not its kept lots. The record then had that number where a crew's first shift is read. The simulation sends no `Keep`, so it had not met this.

Giving the lone shift a whole new baton fixed it. Kept lots were then [undone](../renewals.md#kept-lots), so the record no longer has that number. The fix and its test are in the design's patch.

# A backup obeyed an admin who had since been replaced

A model that read the code suspected it, and a test showed it. The holder of a replaced admin key could end the wait of nodes that had been put back to before the change, and so take the ledger.

**Cause.** A node asked the very data that was in doubt who its admin is.

**Fix.** `ferry proceed` takes only the node's own key. With every witness down, nothing can tell a node that its admin has changed.

**Cost.** The operator runs it on the machines of over a third of the validators.

**Test.** `TestAFormerAdminCannotEndAWait`.

# A replaced admin key could start an emptied ledger afresh

An independent tester, a model, found it. Four empty nodes obeyed `ferry proceed` from the first admin key, which `rekey` had replaced.

A node with no state took the network file's `admin`.

It now obeys only its own key, so the command must run on its machine. A backup from before the `rekey` still obeys the key that its state has.

`TestAnEmptyLedgerProceedsOnlyOnItsNodesOwnKeys` shows it.

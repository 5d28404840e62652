# One node put a gateway's clock back by a month

An independent tester, a model, had one validator give its last block a negative age. The gateway took the least age of the nodes that agreed, apps dated their keys by it, and the ledger refused them for good.

If those nodes' ages differ by over a second, the client now asks all, and takes a time that enough seats have reached. That costs one more round trip while they differ.

`TestS2OneNodeDoesNotSetTheLedgersClock` shows it.

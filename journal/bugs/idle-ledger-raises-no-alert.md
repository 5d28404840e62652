# An idle ledger raised no alert for a dead route or a hung timer

An independent tester, a model, stopped a peer of a ledger with no other work, and had a timer hang on another. Neither paged within three minutes.

A segment's age went by the last block's time, and the alert for a halt needed a waiting transaction.

The age now runs on by the node's clock. Nodes export whether a block is overdue and whether a handler is stuck, and both page.

`TestAnUnackedSegmentAgesWhileTheLedgerMakesNoBlock` and `TestWhatWaitsWithNoReceiptOrTransactionDuePagesToo` failed without the fix.

# One call held up the receipts behind it on a nearly full disk

An independent tester, a model, found this in the fix for [a disk that a peer filled](peers-calls-fill-the-disk-past-its-reserve.md). With under 128 MiB free, a peer's call of 4 KiB was left out of every block.
A route is taken in order, so saved calls to that peer never finished. The waiting delivery also had an empty block made in each interval, which used the space that it was denied.

A peer that owes receipts may now bring 1 MiB more. A delivery that the disk cannot hold asks for no block, and the engine is woken when it can.
Beyond that, or below a sixteenth of the reserve, receipts still wait behind a call until space is freed. Taking it would risk the node.

My first version let such a peer use all but that sixteenth, on the guess that its debt would soon end. Another tester, a model, kept one call open. The peer then left 75 MiB, too little for a compaction, and the node exited at every start.

A disk whose free space could not be read also counted as empty. It now counts as full.

`TestR8ACallOnANearlyFullDiskHoldsUpNoReceipts`, `TestR8APeerThatOwesAReceiptDoesNotFillTheDisk`, `TestR8ACallThatWaitsForTheDiskAsksForNoBlocks` and `TestNewCallsAreRefusedWhileTheDiskIsLow` show it.

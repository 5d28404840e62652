# One call held up the receipts behind it on a nearly full disk

An independent tester, a model, found this in the fix for [a disk that a peer filled](peers-calls-fill-the-disk-past-its-reserve.md). With under 128 MiB free, a peer's call of 4 KiB was left out of every block.
A route is taken in order, so saved calls to that peer never finished. The waiting delivery also had an empty block made in each interval, which used the space that it was denied.

A peer that owes receipts may now use the disk down to a sixteenth of the reserve. The ledger takes no new calls meanwhile, so that debt ends. A delivery that the disk cannot hold asks for no block, and the engine is woken when it can.
Below that sixteenth, which is 32 MiB or more, receipts still wait behind a call until space is freed. Taking it would risk the node.

A disk whose free space could not be read also counted as empty. It now counts as full.

`TestR8ACallOnANearlyFullDiskHoldsUpNoReceipts`, `TestR8ACallThatWaitsForTheDiskAsksForNoBlocks` and `TestNewCallsAreRefusedWhileTheDiskIsLow` show it.

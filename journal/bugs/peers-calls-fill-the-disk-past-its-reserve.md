# A peer's calls filled a disk past its reserve

An independent tester, a model, left a node 60 MiB of disk. It refused its own apps' calls, took a peer's until the disk was full, and exited.

Only apps' operations heeded the reserve. Now a proposer also leaves out a delivery with calls once they could take the disk below a quarter of its reserve. They wait at their source, whatever its rules and whether or not it heeds an offer of room.
The receipts behind them on that route wait too, which is why this begins so much later than the refusals. Deliveries with no call are always taken.

My first version left out even a call of a few bytes, and `TestALedgerShortOfDiskRefusesNewCallsAndFinishesSavedOnes` failed. That saved nothing, since a waiting delivery has a block made in each interval. Every block may now take 2 KiB.
So a disk that nobody frees still fills in the end, at the pace of nearly empty blocks.

`TestR8APeersCallsWaitWhileTheDiskCannotHoldThem` shows it.

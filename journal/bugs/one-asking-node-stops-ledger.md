# One node stopped its ledger by asking for an old block

An independent tester, a model, found it with real processes. A faulty validator sent a thousand three-byte requests a second for one block of 16 MiB.
The others made no block in 80 slots.

Each request had the driver read that whole block for its attestation, and the one peer could fill all 256 places of the driver's queue.

Only the last 17 blocks are now answered, each from one read. A node that lacks an earlier attestation copies in any case. One peer may have eight
messages in the queue, of any kind, and its link then waits. `TestAskingForAnOldBlockCostsNoRead` shows the first. `TestOnePeerCannotFillTheDriversQueue`
shows the second.

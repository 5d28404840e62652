# A ledger whose watermarks alone went back waited for every peer

An independent tester, a model, followed two recipes of the manual while one of two peers was down: the one for validators that disagree, which moves watermarks aside,
and a key directory from a backup. The ledger stayed halted, though it had every block.

A watermark below its trace meant that the data had gone back, for as long as the process ran. The search now looks at the data. Once that has the traced block, one peer's
word is enough, as after a boot.

A node that is one block short counts too. After a disagreement the last block has no attestation and cannot be copied, and a searching node cannot help to decide it again.
No engine goes on without that block. Waiting for no peer at all would have trusted a machine whose keys may have signed elsewhere since.

`TestALedgerWhoseWatermarksAloneWentBackStartsBesideADeadPeer` and `TestDataWaitsForEveryPeerOnlyWhileItLacksWhatItsMachineRemembers` show it.

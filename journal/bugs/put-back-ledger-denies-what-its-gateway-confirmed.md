# A gateway denied calls that it had confirmed

An independent tester, a model, found it. Its ledger was put back, while the only peer had been down. The gateway restarted, said that three calls were not found, and gave their index again.

A gateway kept nothing across a restart, and no start heard from it.

It now syncs the attestation of each working block before it answers from it. It shows that to the nodes at its start, and while the ledger is lost. The nodes judge, since only they know of a vouch. That costs each gateway one sync a block. No start waits for a gateway, and one that cannot write logs that and goes on.

`TestAGatewayHoldsItsLedgerToWhatItHasConfirmed` shows it.

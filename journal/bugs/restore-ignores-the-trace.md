# `ferry restore` took data that was older than its machine remembered

It was a known issue, and a test with real processes showed it. With the watermarks put back too and no witness, the command said that it had restored the ledger. The nodes then waited for a block that it lacked.

The command read the watermarks, and not their traces. It now compares the trace as a node would, and changes nothing in it. Under `sudo` it also reads that of the owner of the node's state.

I first put that check before the search, where it hid a peer's attestation, which says more than a trace that may be of a false history.

It costs nothing, but that the `ferry vouch` which the nodes needed anyway now comes before the restore.

`TestRestoreRefusesDataThatIsOlderThanItsMachineRemembers` shows it, and I saw it fail without the fix.

# `restore` heeded a block that a vouch had disowned

An independent tester, a model, found it. On a new machine it refused a sound bucket, for an attestation of the false history.

It learnt of a vouch only from the node's state directory.

It now takes the time of the vouch from the data's own generation too.

`TestARestoreOnANewMachineHeedsNoDisownedBlock` shows it.

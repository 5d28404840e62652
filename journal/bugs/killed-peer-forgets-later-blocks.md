# A peer that had been killed said that it had seen no later block

An independent tester, a model, found it with real processes. The peer executed a call, and its nodes were killed, or had their disks replaced one by
one. The caller's ledger was then put back or restored, asked that peer, and went on.

Sightings were written every 30 s, without a sync of the directory. Only a delivery's admission made one, so a node that caught up had none. An empty
book looked like an answer.

A sighting is now written at once, directory and all, and then at most once a second. A node borrows those that it missed from its siblings, and
checks them. Each answer also has the last segment that the ledger took, and one that is past the asker's data is no answer. The cost is up to two
syncs a second on each node.

The tests are in `sighting/witness_test.go`. Borrowing first began a second after a start, which was too late when disks were replaced back to back.

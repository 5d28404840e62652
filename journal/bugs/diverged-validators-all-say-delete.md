# Every validator advised deleting its data

An independent tester, a model, found it with real processes. Half of the validators got a contract that differed. All four exited, each saying
"delete its data", and obeying lost the ledger.

A node gave that advice once over a third had signed another result. That shows that two honest nodes differ, and not that the other is right, or that
a sound copy will remain.

Such a node now waits 3 s for a quorum's attestation. With one, it says to move its own data aside. Without, it says to keep every node's data, and
the manual has the steps. The advice for a corrupt or half-deleted directory no longer says to delete either. A node that has diverged takes up to 3 s
longer to exit, and publishes nothing meanwhile.

`TestValidatorsThatSplitKeepTheirDataAndComeBack` shows it, and follows the manual back to a working ledger.

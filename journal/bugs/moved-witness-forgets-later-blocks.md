# A ledger that moved forgot its peers' blocks

An independent tester, a model, found it. It moved by `backup` and `restore`, and then cleared a peer that started from a snapshot. Three saved calls were lost.

A backup had the ledger's own blocks, and not the lists that its nodes keep for others.

It now borrows those from every node that answers. A ledger that is restored from its archive still has none, until each peer makes a block or an hour has passed.

`TestABackupHasWhatTheNodesKeepForOtherMembers` shows it.

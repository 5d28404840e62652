# A restored node that restarted lost its vouch

An independent tester, a model, restored a ledger on new machines and vouched for it, its only peer being gone. Two nodes restarted before the others were up, and the ledger waited for that peer.

A start [uses up the ticket and begins the trace](backup-after-vouch-forks-ledger.md). With a new watermark that trace has height zero, which reads as none.

A node that has marked nothing now keeps its ticket, for the same hour. Once it has signed, its trace tells any backup apart. It costs nothing.

`TestAnOperatorsWordOutlastsARestartOfANodeThatHasLostItsWatermark` shows it, and I saw it fail without the fix.

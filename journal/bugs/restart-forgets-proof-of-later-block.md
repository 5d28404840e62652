# A restart made nodes forget that they had been shown a later block

It was a known limit, which an independent tester, a model, reproduced. Four nodes waited rightly. The witness went down, the nodes were restarted,
and they began a second history.

The proof was only in memory. It is now synced to `later-blocks`, beside the watermark, whenever it keeps a node from answering, and each search
starts from it. It is checked against the data each time, so the file is never deleted.

A node that is catching up pays two syncs for each higher proof. `TestNodesThatWereShownALaterBlockStillWaitAfterARestart` and
`TestAProofOutlastsARestartUntilTheNodeHasThatBlock` show it.

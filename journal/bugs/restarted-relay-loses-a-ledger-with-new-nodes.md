# A restarted relay lost a ledger whose nodes had been replaced

**Found by** an independent tester, a model.

**How it showed.** It dialled only the first addresses, though a peer in reach had the record.

**Cause.** Its file had no record key, which it took only from the nodes in that file.

**Fix.** It also asks the nodes that the heard record lists, and believes them only as validators in office. That costs one more exchange for each
such record.

**Test.** `TestR20ARelayAsksTheNodesOfAFirstRecordToProveTheirSeats`.

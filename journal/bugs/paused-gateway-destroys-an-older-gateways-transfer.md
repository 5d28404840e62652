# A paused gateway destroyed what a gateway of 0.7.0 had fetched

**Found by** an independent tester, a model, in the first fixes to the store.

**How it showed.** A call expired in mid-transfer, and the newer gateway was paused as it abandoned the parts. The older one fetched the resend into the same folder, and that call was executed. The newer one woke and destroyed the parts.

**Cause.** To abandon a folder is safe only if every writer heeds the record, and release 0.7.0 does not.

**Fix.** Such a gateway fetches only into the folder of the ID. That folder is never abandoned, and a newer gateway begins in the next of the chain, unless an older one has begun. What an older one leaves unfinished is swept as it was before. The first fix did this only under rules 7, but an older gateway starts under rules 8 too. A transfer costs one more listing and one more write.

**Test.** `TestNoFolderThatAnOlderGatewayFetchesIntoIsAbandoned`.

# A call in line was told that its document was missing

An independent tester, a model, had a trigger pass on a document that was still arriving, behind a batch for a slow callee. The gateway had looked at the store before the line. The ledger excuses such a miss only for a minute after the arrival, so the row ended `not_saved`.

A call with documents now waits in line for half of that minute at most. Its refusal says to retry, and each attempt looks at the store again. Looking again as it leaves would hold its pair's line for the store. The cost is that such a call loses its place in a line of over 30 s.

`TestACallWithDocumentsIsRefusedBeforeItsVouchingIsStaleA2` shows it.

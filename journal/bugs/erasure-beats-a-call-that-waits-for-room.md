# An erasure fails a call that waits for room for the same document

An independent tester, a model, sent one document with two calls, under a quota that held it once. The callee erased it at the first verdict, and the second call failed.

**Cause.** A call is counted as having a document that its peer has brought only as the call arrives. This one came before the copy.

**Not fixed.** It is a known issue, and `TestA5ACallThatWaitsForRoomKeepsADocumentThatItsPeerThenBrings` shows it.

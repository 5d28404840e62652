# An erasure fails a call that waits for room for the same document

An independent tester, a model, sent one document with two calls, under a quota that held it once. The callee erased it at the first verdict, and the second call failed.

**Cause.** A call is counted as having a document that its peer has brought only as the call arrives. This one came before the copy.

**Fix.** Under rules 8 the ledger counts each peer's open calls that name a document, and neither an erasure nor a period takes a copy while its own sender has one. A call of another peer's still keeps nothing, since it has shown only an ID. To put the copy in use when the call is asked would have left the time before that open.

**Cost.** One more write and deletion for each document of a call.

**Test.** `TestA5ACallThatWaitsForRoomKeepsADocumentThatItsPeerThenBrings`.

# A transfer whose gateway crashed between its last two writes was barred

**Found by** the developer, a model, who mended [late documents](late-document-is-barred.md).

**How it showed.** If the call ended before another gateway finished the transfer, the sweep erased the document a day later, and no call could bring it again.

**Cause.** The folder was sealed, so only an erasure could destroy it. The sweep could not report it as a stray either, since it took the size from the head.

**Fix.** The folder's mark has the size too. It is now written once the sender has shown the manifest, so neither the size nor the sender is a liar's. The ledger holds the copy as it does any damaged one, which the next call that brings it mends.
Storing the manifest before the seal would have made it whole, for one more write of every document.

**Cost.** Its sender is charged for a copy that nobody can read until then.

**Test.** `TestADocumentThatComesAsItsCallEndsIsNotBarred`.

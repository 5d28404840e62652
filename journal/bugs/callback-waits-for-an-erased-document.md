# A Callback waited for good for a document that the store had erased

**Found by** an independent tester, a model, by reading. It was shown only on the broker.

**How it showed.** A ledger that is put back forgets an erasure, which its store still obeys. A result then names that document, and the gateway gives its want up. A `Callback` that attached it was never ready, and held up its pair's outcomes.

**Cause.** A `Callback` waited for any document that its callee had not shown, even one that nobody was fetching any more.

**Fix.** Under rules 8 it gets `ErrNoDocument` once the document is not wanted, as it does when the callee is gone. It costs nothing. Rules 7 have no such wait.

**Test.** `TestA4ACallbackDoesNotWaitForADocumentThatTheStoreHasErased`.

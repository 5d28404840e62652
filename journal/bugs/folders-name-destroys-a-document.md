# Naming an upload's folder as an ID destroyed its document

**Found by** an independent tester, a model.

**How it showed.** A peer that knew a document's salt named its folder in a call, and a day later the sweep destroyed the uploader's copy. An operator's erasure of that name did so at once, though a call had the document.

**Cause.** Folders have the form of IDs and lie beside them, and an erasure destroyed whatever had the name.

**Fix.** Each folder has a lasting record of the document that it is sealed for. Nothing is done to a folder under any other name: an erasure of it is `NOT_FOUND`, a logged one leaves only a tombstone, and a transfer that never came is not erased at all. See [the store of documents](../store-of-documents.md).

**Test.** `TestA5AFoldersNameErasesNothing` and `TestA5ALoggedErasureOfAFoldersNameDestroysNothing`.

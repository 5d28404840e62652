# A dropped mount swallowed the documents of executed calls

**Found by** an independent tester, a model.

**How it showed.** Gateways wrote to the bare mount point. Calls were executed, and once the mount was back both members had lost their documents. `doctor` found nothing, there or with a store that was wrongly named.

**Cause.** A gateway asked only whether the directory existed.

**Fix.** The store has a mark, which is written before the ledger hears of the first document. Each request to a directory opens the ledger's folder, finds the mark there, and works within that open folder. A bucket's mark is read each second while it is in use. An empty place is refused once the ledger has had a document, also after a restart. A gateway tries a named store at its start and after any failure, and tells `doctor`. A store that is lost for good now takes one step by hand. See [the store of documents](../store-of-documents.md).

**Test.** `TestA2NothingIsStoredOrErasedInABareMountPoint` and `TestDoctorNamesAStoreThatCannotBeUsed`.
